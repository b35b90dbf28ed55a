# 1601: Three regions with 12 million phones

**Question for 129 machines.** When a region with 4 million phones is lost, does its partner admit them within a keepalive interval plus 5 s with the stated headroom, with no handshake, and without harm to its own phones?
The largest run so far had 745,000 guests and three proxies in a cell ([1401](1401-guests.md#on-36-machines)). One machine cannot carry these phones, and has no links.

**Guess, before the run.** The partner's links hold: 40,000 packets/s a proxy become 113,000 during the arrival. Its three stores are the risk, with 130,000 reads a second for first routes alone.

## The first run

`three-regions` at 78de2410: three cells of 18 proxies, 3 stores and 6 gateways, 80 ms apart, and 48 generators. One proxy of the region that is later lost started only 23 s before time 0, because its machine failed to receive the programs.

**The partner held, and the generators did not.** A generator has the phones of one region, so those of the lost one tripled their packets, to 160,000 a second. Five of those 16 dropped packets, which makes the run invalid.
One of them was also the core of a gateway in the third region, whose phones therefore lost messages. The other eleven were checked one by one:

| | Measured | Bound |
|---|---|---|
| A sender's first message | Median 1.7 s, p99.9 3.1 to 3.7 s, slowest 5.3 s | 5 s |
| Until an idle phone is a guest | Median 20 s, p99 41 s, p99.9 50 s. About 2% were late | 35 s |
| Handshakes, on all generators | 590 of 4 million phones. The copies' lag was 0.6 s | |
| The partner's own phones, on two generators | No message lost; p99 of 34 ms | None |
| A partner's proxy | 40,000 packets/s before, 131,000 at the peak, and 80,000 with all guests | |
| A partner's store | 144,000 reads a second on 2.5 of 8 CPUs. The guess was wrong | |

**Two of the partner's 18 proxies made the 2% late.** One had a third of its CPUs stolen, and refused for 12 s. The other was idle, but refused a third of its probes for 15 s, probably by a capacity that it had measured during the cold start.
A refused phone asks another proxy 15 s later, so each refusal in the second half of the round is late. An earlier second probe would fix that, and is what [overloaded a partner without headroom](1402-a-partner-without-headroom.md).

Three wrong guesses came first. The ramp refused 10% of the phones, but only in the first 9 s, and they were in time. A phone's budget pays for the second probe at every age of its flow from 40 s on. And a late proxy, repeated on one machine, delayed nobody.
It does explain the 0.6% of that region's phones that took a flow elsewhere, and the 3% that changed a route before the fault.

**A cell that fails just after an overload is left late.** This showed by accident on one machine, where the cold start had saturated the proxies until about 25 s before the kill. A phone that has heard of an overload takes silence for congestion for an interval and 10 s.
Its senders then took 5 s at the median, 489 of 593 messages were lost, and the last idle phone was a guest after 42 s. With the kill 55 s later and two thirds of the phones, that was 1.6 s, none, and 33.3 s at p99.9.

## Admitting guests faster: rejected

The idle proxy's metrics confirm the guess: it had been saturated for seconds in the cold start, estimated 164,000 packets/s, and charged each guest as four routes. Charging two gave this, in single runs:

| Links of the partner | Slowest guest: four; two | Routes that its own phones lost: four; two |
|---|---|---|
| `partner-links-3x` | 9.7 s; 8.3 s | 0; 0 |
| `partner-links-2x` | 47 s; 39 s | 1; 254 |

The partner's own phones go first, so it stays at four.

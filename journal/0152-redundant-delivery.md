# Each message on two routes

**Problem.** A takeover cost one retransmission timeout: 539 ms at p99.9 with mobile round trips. Entry 0010 rejected a second copy from
a workload with almost no keepalives.

## Cost

The alternatives are `alternatives/0152-*.patch`. Hedging sends the second copy 10 ms after the acknowledgement was due. A fixed delay
below the round trip would send every second copy anyway, only later.

At f716223 on 2 cores shared with builds: 600 phones, 20 to 300 ms RTT, 300 messages/s each way for 8 s, no fault, three alternating runs.
An nftables counter gives the UDP packets and IP bytes on the phones' side, both ways, including connecting and keepalives.

| Variant | Second copies | Packets per message | Bytes per message | Proxy CPU, s | Gateway CPU, s |
|---|---|---|---|---|---|
| One route | 0 | 3.60, 3.61, 3.58 | 1,366, 1,341, 1,359 | 0.65, 0.64, 0.91 | 0.58, 0.53, 0.77 |
| Hedging | 29, 13, 22% | 4.29, 3.97, 4.10 | 1,704, 1,555, 1,631 | 0.89, 1.03, 1.04 | 0.62, 0.87, 0.85 |
| **Two routes** | 100% | 5.98, 5.95, 5.95 | 2,604, 2,585, 2,605 | 1.02, 0.93, 1.12 | 0.64, 0.67, 0.76 |

A second copy costs 2.4 packets and 1.24 kB. The CPU times are noisy: it adds 23 to 57% at proxies and 0 to 26% at the gateway, on a load
that is nearly all messages. **This is not the production mix.** There, a phone has 15 messages an hour, so the copies compute to 36 packets
and 19 kB an hour beside 490 keepalive packets: 7% more packets, in the same wake-ups of the radio. Hedging saves most of that, but a takeover
then costs a round trip, which no tuning brings under 10 ms.

With a proxy paused for 4 s, the median uplink takeover delay was 305 ms on one route and 22 ms on two, where the median of all messages
was 16 ms. The hedging run had 879 ms of generator lag and shows nothing. This machine cannot resolve the 10 ms goal. The simulator can: it
fails if a first failure, or its end, delays a message by more than the trunks' latency.

## Decisions

- **Each copy is acknowledged on its own route.** A single acknowledgement could die with its proxy, and cause a retransmission. It also
  tells the phone that a route is dead although nothing times out: a missing one starts a keepalive.
- **Fragments of both copies fill one reassembly,** and the later copy costs the receiver one table lookup after decryption.
- **A refused copy is replaced at once.** A proxy that has just returned lacks its phones, so the experiment's second copy could be the
  only one. The gateway also prefers the two proxies through which it last heard the phone.
- **Retransmissions are single.** When both copies are lost, congestion or an outage is likelier than chance.
- **Silent routes get only the first two retransmissions.** Cycling through them gave the working route one attempt in 3 s (C3: 5.26 s).
  `faults/gateway-and-two-proxies.toml` now took 3.15 s, of which 3 s were the trunk's timeout, since lowered to 2.5 s.
- **The gateway's first timeout is 500 ms without an RTT sample,** since no takeover waits for it; 250 ms was below many round trips. A
  first sample may be ambiguous, or a slower phone would never yield one. The three runs above had no spurious retransmission in 14,524
  messages, and a run with 1% loss had 1 in 11,933.

## When second copies stop

| Signal | Scope |
|---|---|
| At least 2, and a quarter, of a peer's pending messages have timed out | That peer |
| A trunk has over 1 MiB queued, or its proxy says that it is busy | That trunk, which also ranks last |
| The gateway worker has left input unread for 250 ms | The worker |
| 128 messages of at least 60 identities, and over a tenth of all, were acknowledged only after both copies had timed out | The worker, for 3 s |

Two simpler rules fail. The share of timeouts counts calls to phones that are off. And counting late single copies would sustain itself:
while a proxy is cut off from phones, a third of them are late precisely because second copies have stopped.

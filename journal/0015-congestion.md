# Recovering from congestion

## Problem

Three large runs saturated something and never recovered (0013, 0014, 0101). Each was invalid by generator lag, so none proved
that the product was at fault. A packet rate limit does, on 0.25 cores. In a network namespace, before the surge:

    tc qdisc add dev lo root handle 1: htb
    tc class add dev lo parent 1: classid 1:1 htb rate 4992kbit mpu 1300 quantum 1500 burst 15k cburst 15k   # 480 packets/s
    tc qdisc add dev lo parent 1:1 pfifo limit 480
    tc filter add dev lo protocol ip u32 match ip protocol 17 0xff flowid 1:1

With 5,000 phones that need 740 packets/s and a limit of 1,700, merely connecting was enough: phones then offered 5,100 packets/s
for six minutes, until we stopped the run.

Both directions share this limit, like a machine's packet rate. At a loss rate `p`, it completes only `(1 - p) / (2 - p)` exchanges per
packet. So retransmissions lower the goodput, and below the demand the state sustains itself. A phone that heard nothing sent up to
20 times its normal rate.

## Phones, change by change

`tests/unit/client/routes/congestion_test.cc` runs 1,000 production clients through such a limit in simulated time, with the production
mix of keepalives and messages. Cells are seconds until the last drop, after a 50x message surge / after a 45 s outage. "Never" means
that drops lasted to the end, 120 or 180 s later. Each row includes those above it.

| Change | 30% load, 0.2 s queue | 30%, 1 s queue | 50%, 0.2 s | 50%, 1 s | 70%, 0.2 s | 70%, 1 s |
|---|---|---|---|---|---|---|
| None (3947c64) | 28 / 24 | never | 78 / 72 | never | | |
| Routine keepalives wait 1 s; message timeouts double at once | 24 / 19 | never | 59 / 54 | never | never | never |
| 3 keepalives 750 ms apart instead of 4 | 23 / 20 | never | 59 / 54 | never | never | never |
| A keepalive's timeout exceeds the latest round trip | 25 / 21 | 34 / 27 | 61 / 54 | 44 / 45 | never | never |
| One route per recovery attempt, up to a quarter interval apart | 15 / 10 | 20 / 13 | 29 / 22 | 34 / 30 | 77 / 103 | 108 / 92 |
| Instead: all routes, up to a whole interval apart | 23 / 23 | 25 / 24 | 45 / 39 | 48 / 48 | 79 / 72 | 129 / 121 |

**Wrong guess.** The second row was the planned fix, and it passed the simulator. On the real cluster it lost more messages than
before (2,277 against 1,845). A fixed timeout cannot help once the queue is longer than it, and round trips over 2 s were being
discarded as outliers: exactly the samples that show congestion.

The second row also took 4 s to replace a dead standby, where the checker allows 3 s; hence the third. And we found that a phone
counted as cut off, with faster retries and TCP attempts, even while another route answered. That is why two proxies were a heavier
test than three (0014).

**Two regressions came from trying less.** Choosing discovery at random made the time to find a proxy unbounded, so it now alternates
with routes. And where only the uplink's UDP was blocked, the gateway's retransmissions kept resetting the silence timer until the
full attempts were used up, and the fallback to TCP took 25 s. A fragment no longer counts as a reply.

## The real cluster

1,500 phones, 3 proxies, a 1 s queue; one run each, before (3947c64) and after (0abea5f).

| Messages/s, surge | Load | Before | After |
|---|---|---|---|
| 6.3 (production mix), 50x for 10 s | 50% | Still congested 85 s later | Drained in 45 s |
| 60, 10x for 5 s | 39% | Still congested 90 s later | Drained in 70 s |
| 60, 10x for 5 s | 59% | Still congested 60 s later | **Still congested 60 s later** |

Messages are lost while the limit is exceeded, and their senders are told. No run had a P5 violation or a duplicate.

**Miss.** With ten times the production share of messages, recovery needs more headroom. A message is resent every second until its
deadline. Doubling beyond 1 s would save an estimated 30% of that, but delay messages by seconds after every short radio outage.

## Gateways

One gateway sends for all phones, so it can see what no phone can.

- **A retransmission budget** of 70% of the acknowledged messages. Our first value, 30%, lost messages without congestion (0110).
  Later retransmissions may use less of it, or messages for
  vanished phones would starve a takeover. The runs above are too small to reach it.
- **A trunk that is silent while a message times out ranks last** until its next message, so later messages skip a paused proxy.
- **A resumed proxy redirects.** Its phones do not know its new epoch for up to an interval, so each downlink message used to cost a
  timeout. The proxy now tells the gateway at once to try the next route.

## Not built

Shedding keepalives in a worker with a backlog. Receiving a datagram only to drop it costs about a fifth of serving it, so at three
times its capacity a worker would lose half its goodput; the kernel's drop costs it nothing. A second socket per worker, selected
by datagram size, would avoid that and keep messages out of the keepalives' queue. It is the next step if workers saturate in practice.

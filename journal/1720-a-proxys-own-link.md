# 1720: A proxy's own link

**Problem** ([1600](1600-load-until-something-gives.md)). At 6 to 10 times a cell's messages, the proxies' links queued for up to 18 s, phones opened over 100,000 TCP streams a second, and little was delivered.
`congestion/proxy-links` shows the same with 24,000 phones on one core: nothing arrived from 15 s after the link was full until 15 s after the surge.

## The limit

A phone hears from a proxy once in 30 s, so nearly every sender is uninformed, and cannot tell a queue from blocked UDP without trying TCP. An unanswered request costs the links about 11 datagrams and a connection attempt.
One that is refused before its timeout costs 3 and two refusals. At ten times the load, the first exceeds the link by itself, whatever the proxy then does. **So the only remedy is a queue that stays below the phones' timeouts.**

## The model

1. `LinkAdmission` gives the gateway's `LinkController` the lesser of two delays: the ping of the fastest gateway, and twice that of the latest 16 keepalives. Slow gateways raise only the first, and slow access networks only the second.
   It has no burst allowance, and starts only if messages cause half of the packets, so a link that routes fill [still loses no message](1004-links-that-queue.md) to it.
2. While the link is the limit, the worker answers every request that it refuses.
3. A trunk stays on Reno behind a queue. BBR's window is the bandwidth times the least round trip, which was 8 µs, so `ss` showed 6 to 8 segments for a round trip of 200 to 700 ms.
4. Where UDP has worked, TCP is tried 2.25 s after a message instead of 1.5. With 2.75 s, a message took 5.2 s after UDP was blocked.
5. The keepalive before that attempt is a path check. A saturated worker had shed it, and then paid for a connection.

Single runs, unless a range is given, from 5 to 20 s into the tenfold step. The link carries about 600 messages/s.

| | Delivered of 1,000 a second | TCP streams a second | Lossless again after the surge |
|---|---|---|---|
| Before | 0 | 397 | Over 25 s |
| All but the first two | 3 | 371 | Over 5 s; a third of the next 20 s arrived |
| All but the third | 260 | 0 | 5 s |
| All, with the gateway's halving delay of 400 ms | 17 to 30, in three runs of four; 340 in the other | 21 to 64, and 0 | Up to 20 s |
| 200 ms | 369 to 464 | 0 | 5 s |
| **100 ms** | **330 to 564** | **0** | **5 s** |
| The same, straight from one to ten times the load | 273 in the first 15 s, then 475 to 713 | 0 | 5 s |
| The same with `link_offload = false` | 7 | 0 | About 5 s |

With a saturated worker (`small/worker-surge-10x-messages`, 30,000 phones), the surge's last 3 s had 3,600 attempts a second before, 730 without the fifth change, and 510 with it. The next 3 s had 1,500, 300 and 8.

## Wrong guesses, and what remains

- We estimated that a jump to ten times the load must collapse, because the reaction would come after the first timeouts. That was true only of the gateway's gain.
- We suspected BBR, changed it, and still saw no uplink without offload. The test's queue is in the sender's kernel, so TCP Small Queues allow a trunk two packets in it. That kernel has neither `netem` nor `gact` to detach them.
  A shaper on the proxy's own host has the same effect. Trusting a ping of up to 30 times the keepalives' delay gave 330 messages/s there, but 8 ms of jitter and a slow gateway would then cause refusals.
- At six times the load, which just fits, 1 to 3% are now refused. With Reno alone, none were.
- A queue only on the way out delays no keepalive, and starts no control.
- Phones still try TCP if a saturated worker drops their path checks too, or if they send in the first seconds of an outage.

# 1706: Reno behind a gateway's own queue

**Problem.** Trunks were changed to stay on Reno behind a queue, because BBR starved them behind the queue of a proxy's link. `congestion/gateway-links` then fell from 5,101 to 4,012 messages/s, with both builds running at once.

There the queue is the trunks' own, and Reno fills all 8 s of it. BBR had kept that backlog in the proxies, where frames expire and an admission level overtakes nothing. Phones' retransmissions now also crossed the link:
a gateway read up to three duplicates for each uplink message.

These are single runs on a busy machine, from 12 to 50 s. The scenario expects 4,850.

| Design | Messages/s | Added delay, p99 |
|---|---|---|
| BBR behind a queue, as before | 5,101; 5,047 | 2.1 s |
| Reno | 4,691; 4,012 | 5.8 s in the second |
| Reno on the connections to the core too | 3,957 | 8.4 s |
| A send buffer of 64 KiB while there is a queue | 4,480 | 3.0 s |
| That, and Reno to the core | 4,577 | 3.5 s |
| The level states four times the link's delay, so proxies drop more retransmissions | 4,088 | 6.4 s |
| That, and a buffer of 256 KiB | 4,260 | 5.2 s |
| 64 KiB, and three times the delay beyond 120 ms | 4,814 | 2.9 s |
| **64 KiB, and four times the delay beyond 250 ms** | 4,697 | 2.8 s |

The last keeps the threshold below which a link's delay causes no demotion. `congestion/proxy-links` passes with it, at 366 messages/s against the expected 300.

**The cost.** While its round trip exceeds the shortest by 80 ms, a trunk carries about 100 KB in each. Afterwards its buffer is fixed at 2 MiB, or at `net.core.wmem_max` if that is less, since the kernel cannot be told to adapt it again. Neither was run on separate machines.

**What remains.** Neither congestion control suits both links, and a trunk's end cannot tell whose queue it meets. Second copies are still about half of a full link's uplink frames. Dropping them needs proxies that know which copy is the second.

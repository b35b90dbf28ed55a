# The last ten seconds of a saturated link

**Problem.** After entry 0302, `network-surge-10x-messages` still lost messages 15 to 25 s after its surge. We had blamed the backlog, and seven ways of
sending less had changed nothing. **That was wrong:** a larger loop hid their effect.

**Method.** We first removed whole mechanisms, to find upper bounds. The figure is the last second after the surge's end in which a message was sent and
then lost; the goal is under 15. Each number is one run of a shortened copy of the scenario, eight at a time on four to eight cores. The letters are those of
`alternatives/0400-*.patch`.

| Removed | Last loss |
|---|---|
| Nothing | 17, 17, 18, 20, 20, 31 |
| MTU checks (m) | 18, 20 |
| **TCP attempts of a silent flow (t)** | 8, 11 |
| Both, and third routes, second copies or immediate resends too | 8, 9, 9, 9 |

Of 4,800 phones, 330 had moved to TCP, because one connection got through while the next UDP keepalive did not. They were the busy ones. Each then
sent twice the packets, and had no budget left for the probe that leads back.

| Change | Phones that moved | Last loss |
|---|---|---|
| The phone accepts only a TCP reply that needed no retransmission (c) | 86, 192 | 11, 17 |
| **A proxy whose trunks are late lets no flow move from UDP to TCP (p)** | 0 | 14 |
| Both | 0 | 12, 13 |

The proxy knows what the phone can only guess, and its rule also covers phones of 0.2.0. That left no margin, so each of these adds to it:

| Change | Last loss |
|---|---|
| After its first retransmission, a message waits for an acknowledgement of any other, unless it is one of the newest 4 or every 16th | 10, 11, 12, 14 |
| **The same with one exempt message, and 8 released by each acknowledgement** | 7, 8, 8 |
| That, for the first retransmission too (Q) | 7, 9 |
| That, and the proxy answers retransmissions with BUSY (k) | 9, 10 |
| The last retransmission at 6.5 s instead of 8.5 s (f) | 10; with the chosen row, 8 |

Under Zipf traffic, 64% of a surge's messages share a phone with an earlier one. QUIC likewise answers a timeout with one probe, not with its whole window.
The probe must stay the same message, or a steady stream would never get past its third route.

With TCP attempts removed, we also tried to keep the gateway from filling a stalled trunk. Postponing retransmissions (g) gave 10, and holding first
copies too (h) 13: **what is held is still wanted later,** whereas a reset trunk discards it. A retransmission budget scaled to this small cluster (b) gave 8.

## Late routes

The phones' histories showed three causes, all in the retry rule.

| History | Change |
|---|---|
| An outage leaves a budget of 4 and a retry needed 5, so one lost keepalive afterwards cost a whole interval | The first retry of a round needs 3 |
| The third route ended a silence, but already counted as responsive, so the others got no retry | Any search attempt means that the flow was silent |
| A route that had used its retry a minute earlier became active, and waited for the next round | Every change of the route list calls for validation of the routes with a timeout |

Three of 100,000 seeds had exceeded P8 by one datagram, because a discovery earned the credit for an epoch that the phone had used before.

## The margin was smaller than we thought

With a core for each run, the chosen row gave 10 and 13: starved nodes batch more, which had flattered it. These variants are in
`alternatives/0400-dropping-the-backlog.patch`.

| Change | Last loss |
|---|---|
| **No route fails in the round of a silence (F); loss notices from the second timeout (L)** | 9, 11 |
| That, and no record loads on a congested link (n) | 8, 8 |
| That, and the proxy drops expired and repeated fragments (e) | 9, 13 |
| That, and no retransmission after 4.5 s, in the gateway (o) or at both ends (O) | 12, 13; 9, 11 |
| **That, and the first retransmission also needs a credit (Q)** | 9, 9, 9 |

F took the simulator's congestion profile from 3 failures in 2,000 seeds to none: a new route costs about eight packets. We rejected n because a proxy
that has just returned would delay a real takeover. The product has Q, with two initial credits, so that one call's messages never wait.

One `network-surge` run then took 31 s to recover. One of a proxy's eight trunks had stayed punctual, so it believed that a running proxy was lost.
Lateness now counts per gateway.

**What F broke.** In `faults/gateway-and-two-proxies.toml`, messages kept cycling through the two dead routes, and took 8 s in three of six runs. A route
with three timeouts now carries no second copy, failed or not, and the survivor's gateway offer counts as a reply. Twelve runs then took at most 4.6 s.

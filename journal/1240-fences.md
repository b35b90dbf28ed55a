# 1240: A zone's loss after a gateway's crash

**Problem** ([1002](1002-routes-on-machines.md)). A message waits for a timeout if its named gateway and one of its two proxies are both gone: the other proxy diverts its copy, and a
diversion needs both (I13). Naming a gateway in the third zone was meant to prevent that. It failed in three ways.

1. **Stale names.** An idle phone learns of a crash at its next keepalive. 20 s after one of nine gateways has crashed, 3.7% of the phones still name it.
2. **The third zone has no gateway,** so the offer is in the zone of a route.
3. **The third zone was that of placement, not of the phone's list.** They differ while a route is a replacement, which lasts for several rounds after its proxy has returned.

## The route follows the gateway

A plan now lists last the route in the zone of the offered gateway. That fixes 2 and 3 with no change in the phone, which already uses its first two working routes.

The reverse, a gateway that follows the phone's actual routes, was not built. With one proxy in each zone, a proxy's crash would send every phone to one gateway.

## A stale name

The substitute must know that the other copy cannot reach the named gateway, and must know that after the other proxy has died.

| Option | Verdict |
|---|---|
| A refused connection proves a crash | A firewall can refuse too, and a lost machine refuses nothing |
| The named gateway needs a lease from most proxies | Then it cannot deliver one copy when one of two proxies fails, or two of three |
| Three copies, and any gateway delivers with two | No names at all, but a quarter more frames on the gateways' links, which are the first limit |
| Tell the phones | A million datagrams, caused by a fault |
| **Each proxy promises in advance not to use the lost gateway** | Chosen. The named gateway needs no new rule, because only a proxy can give it a copy |

That promise is a **fence**. It is a range of deadlines, which all copies of a message share, so its safety needs no clock. It belongs to the proxy's epoch, so a restart cannot break it. It covers one keepalive interval and is never
renewed, because it must stay valid without its proxy. A gateway that returns within that time gets diverted copies only, so it needs both.

Two proxies that have both fenced a gateway can still divert to different ones. So the phone names the one **successor** that may use a fence. The model finds two deliveries without each of the three parts: the fence,
the successor, and that the fence is the *other* proxy's.

**A wrong count.** The first version had 16 bits of the successor and 24 of the epoch, and overflowed a full datagram, which has four spare bytes. Their XOR is shorter and safer: at another
gateway it gives a random epoch, which matches a fence with a probability of 2^-32 for each proxy.

**A duplicate in the simulator.** The short epoch was at first the last four bytes. The simulator clones the proxies' random state, as I1 allows, so one proxy's fence counted for another in 2 of 200 seeds. It now includes the generation.

An **avoided** gateway gets no fence, because it returns within seconds. If the other proxy has no trunk, the substitute returns the copy, and the slow gateway delivers it.

## Result

`scenarios/gateways/gateway-then-zone.toml`: 60,000 phones, six proxies, 2,000 messages/s, 4 cores. A gateway crashes, and 20 s later another zone. One run each.

| Gateways in each zone | Uplink takeover before: p99; p99.9 | Now | p99.9 without a fault |
|---|---|---|---|
| 2 | 410; 537 ms | 3.6; 5.7 ms | 7.9 ms |
| 1 | 516; 532 ms | 457; 528 ms | 8.4 ms |

**With one gateway in each zone, the stale phones still wait,** until a keepalive interval after the crash. Both possible successors are then in the zones of the two copies. To either, the other zone's loss looks like a partition in which the
other delivers. No standing permission can serve both cases, so the third zone would have to vote on each message. That needs two more trunk messages and a table in the proxy, and was not built.

# 1704: The wait in the core's own sockets

**Problem.** Three gateways' links carried 3,400 messages/s and were offered 4,800. Downlink requests took up to 18 s, and almost none was refused.
The [link controller](1600-load-until-something-gives.md) saw about 50 ms, and that was true: a sender with BBR keeps the link's queue short, and holds its backlog itself. The core sends to a worker on one connection,
so it also lost against the gateway's other connections. It got a third of what it needed, while the uplink lost nothing.

| Option | Verdict |
|---|---|
| The response time of the gateway's probes | They take random connections, and also measure a core that is slow, whose requests must not be refused for that |
| A timestamp in the core's requests | It needs an extension in every core, and a step of the core's clock would look like a lasting queue |
| For how long no read has ended between two messages | It needs nothing of the core. But it has no magnitude, and messages of equal size end on a segment's boundary by chance |
| A ping of RFC 5626 on that connection | Its pong waits behind the backlog, but also behind what a slow core has yet to read |
| **That ping, which counts only while the connection's segments are full** | Chosen. A core that is slow to read sends short segments |

The delay is the least of all core nodes, so one node's slow link refuses nothing. A core that never answers a ping has none, and behaves as before.

**A wrong guess: to ping only during a backlog.** The first pong must show that the core answers at all, and behind a starved connection it took 5 s. Each connection now gets one ping after its first 4 KiB.

`congestion/gateway-link-from-core`, three alternating runs on idle cores, from 8 s after the onset:

| | Before | Now |
|---|---|---|
| Added delay, p99 of the median second | 14.3; 15.2; 12.9 s | 393; 404; 426 ms |
| The worst p99 in the first seconds | 18.2; 17.0; 18.3 s | 1.3; 1.4; 1.3 s |
| Messages/s; the uplink's part | All 4,800, but much of the downlink only after the overload | 3,236; 3,202; 3,238; 52% |

`congestion/gateway-links`, whose queue is in the link, did not change: 4,944 to 5,002 messages/s before, and 4,927 to 5,012 now.

## Calls on a full link remain

At 250 calls/s, a link was cut to a fifth of their packets. It admitted almost no call for 25 s, yet 242 earlier ones failed, and then it admitted all for 5 s.
The [pacer](1701-what-a-call-costs.md) knows only the worker's capacity. It could take the link's from the rate behind a queue. But below that rate a full link cannot be told from one that has been repaired,
so it would either stop pacing too early, or limit calls for minutes after a short fault. Not built.

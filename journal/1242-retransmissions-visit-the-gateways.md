# 1242: A slow gateway must cause no duplicate

**Problem.** In a run of 4.5 million phones on 36 machines, 877 of 7.0 million messages reached the core twice although no gateway had failed. Two gateways had half of their CPU time stolen and were avoided for a while,
and one proxy was behind a queue of 0.9 s. The examples were at the end of an avoidance.

**Cause,** by reading. [1021](1021-leaving-a-slow-gateway.md) let each proxy remember its diversions, and guess the rest from the time of submission. That was designed for two routes. With three, the first retransmission takes the one proxy that has seen no copy.
At the end of an avoidance it sent the named gateway what the substitute had delivered. At the start, it assumed that the others had diverted within 300 ms, which a proxy behind a queue had not. The unit test retransmitted on the first two routes only.

A gateway behind a queue of 750 ms also counted as silent, because its oldest unanswered ping was that old. Silence now ends with any answer.

| Option | Verdict |
|---|---|
| Retransmit through the first two routes only | They may both be dead, and their views still differ |
| Avoidance as a range of deadlines that the gateway publishes, like a drain | Exact, but a stalled gateway publishes nothing |
| Never divert from a gateway that answers | Idle phones would use a lossy one for 30 s |
| **Ask the gateways themselves, in a fixed order** | Chosen |

A first transmission goes to the first gateway in that order that is not avoided. So every gateway before the one that may have it was avoided. Each of those either has the message and acknowledges it, or gives it up for good and returns the
retransmission. The first one that was not avoided in the message's lifetime delivers it, or suppresses it. No proxy needs to know what another did, or when.

It deleted the proxies' table of diversions, the estimate of the submission time, and the diversion of refused requests to a gateway without a backlog. That one had the same hole, and the ranking leaves a gateway at a backlog of 40 ms anyway.

**Result.** `scenarios/gateways/avoided-gateways.toml`, 102,000 messages with 3% loss, one run each: 752 duplicates before, 2 with the order alone, and 0 once a gateway that was avoided also discarded retransmissions with quorum 0.
A phone sends those through a route that has no offer yet. A single first copy can be overtaken by its retransmission, and has no quorum that shows it, so it visits the gateways too.

**The order must be the same in every proxy.** It depended on the proxies' shares, through the zones of a phone's routes, and on a late heartbeat. Both differ between congested proxies, so it now ignores them.

**Cost.** A retransmission takes a round trip more to each gateway that was avoided in the last 10 s and precedes its target.

**What remains,** by reading: a message whose two first copies are *both* delayed on the way to their proxies until after its retransmission has been delivered, if an avoidance starts in between.

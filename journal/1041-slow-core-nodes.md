# Ranking core nodes by delay

**Problem.** A node that ran 10% of the time still answered probes within 1.5 s, so it kept its phones, and 5 to 7% of calls failed.

| Signal | Verdict |
|---|---|
| The first response to phones' requests | A MESSAGE's comes from a distant phone, and on UDP another worker gets it |
| The probes, every 500 ms | Up to 500 ms of calls enter the backlog before the first sample |
| **Probes every 100 ms, from the workers in turn** | Chosen. The core can use the same probes ([1042](1042-telling-the-core.md)) |

The response time, or the age of the oldest unanswered probe, goes into the `PeerRanking` that proxies use for gateways, with a margin of 100 ms. Probes on overflow connections
are not timed: one flooding identity would otherwise make each node slow in turn. Dialogs stay on a slow node, because only some cores can move them.

**Result.** `scenarios/cores/slow-core.toml`, one run: 0 of 7,403 calls failed, including the first second's, and the slowest rang after 451 ms. With the nodes of 0.4.0, 54 of 7,356 failed, and the slowest rang after 8 s.

**A wrong guess.** A node that hangs is slow before it is silent, and the ranking then held it for 10 s, instead of the 7 s on which gateways agree after a partition. A
unit test showed it. A failure now discards the rank.

**The limiter.** A Kamailio node has about 20 processes, and waking them all every 10 ms would use much of a quota of 1 ms. `limit_cpu` therefore lets a core node run for 5 ms at a time.

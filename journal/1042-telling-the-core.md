# Telling the core which gateway to prefer

**Problem.** The proxies leave a slow gateway within 250 ms, but the core kept sending to it. Kamailio's dispatcher probes once a second at most, and waits 1.5 s.

| Option | Verdict |
|---|---|
| A gateway with a backlog answers probes with 503 | In a general overload, the first two to say so would put all load on the third |
| An avoided gateway refuses all new requests with 503 | It fails calls if the core reaches no other |
| **The gateway repeats the proxies' verdict,** which has the hysteresis and the cap | Chosen: as 503 to the core's probes, which works with any core, and in its own probes |

A gateway's own probes come every 100 ms, so their absence also shows a stop. The shipped script uses a gateway last after three ticks of 100 ms without a probe that says `preferred=1`.
Its cache of destinations now lasts one tick. The additions did not fit into Kamailio's private memory ([0712](0712-script-outgrew-private-memory.md)) until it had five format buffers instead of six.

The simulated core had picked a random connection for each batch, and ignored probes. It now selects as the script does. Kamailio repeats every unanswered request after 500 ms, and the agent
absorbs the copy. The simulated core does so only at a gateway that is not preferred, and the ledger accepts one further delivery for each such copy.

| One of three gateways; single runs | 0.4.0 | Now |
|---|---|---|
| Has 10, 5 and 2% of a core, at 300 calls/s | 18 to 39% of calls fail | 0 of 11,275; the slowest rings after 378 ms |
| Pauses every 3 s | p99 of 1.4 s | 7 ms; nothing lost |
| Has a link that drops packets | p99 of 8 s | 8 ms; nothing lost |

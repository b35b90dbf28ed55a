# Pacing a mass registration

**Problem.** Gateways wrote every REGISTER to the core at once. The backlog sat in its sockets, where no call can overtake. After 7 s the gateways forwarded the phones' repetitions too, which tripled the load.

| Option | Verdict |
|---|---|
| A configured rate | The operator must know it, and divide it by the number of workers |
| A limit in the Kamailio script | The backlog is in front of the script, and other cores would have none |
| The worker's admission level, from the core's delay | Its burst allowance would be spent in the core's sockets |
| **A window of unanswered REGISTERs for each node, a short queue, and `Retry-After`** | Chosen. The script is unchanged |

The window grows while responses take under 50 ms more than the fastest, so a registrar with a slow database keeps its rate. A request waits at most about 2 s, which is before any phone repeats it.
Each refused phone reserves the next free time.

**What failed.** Times that were spaced at the measured rate left the core idle: the rate is measured at the onset, when the window is small and every process is busy. In virtual time, with 200 ms of latency, half of the
phones had registered when all should have. In a real run, the rate fell from 1,300 to 200 a second, and 39 of 20,000 phones were still waiting after 37 s. An early phone only gets another time, so the times are now two to four times as dense.

**Result.** `scenarios/cores/mass-registration.toml`: 20,000 phones within 3 s, at three nodes that run a third of the time. One run each.

| Gateways | Messages to the core in the busiest second | Calls' ring delay: p99; maximum | All registered after |
|---|---|---|---|
| 0.4.0 | 6,472 | 1,524; 2,534 ms | Not measured; all had been written to the core after 6 s |
| Paced | 1,852 | 109; 155 ms | 16 s |

The backlog of 0.4.0 stayed under 7 s at this size, so this run does not show its retransmissions. The scenario's calls are ordinary ones. `test_core_overload.py` has the emergency call.

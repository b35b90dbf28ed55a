# 1705: Pacing calls under a CPU quota, and the burst again

## The pacer ended by mistake

**Problem.** In `congestion/small/gateway-call-overload`, the [pacer](1701-what-a-call-costs.md) admitted 150 calls/s for 3 s, then all for 3 s, and then almost none for 8 s.

It ends when the worker is busy for under 35% of the predicted time, because the worker must have become faster. After seconds without admissions the load is low, and a worker under its quota runs at full speed, so that was true.
A quota also stops a worker between batches, which counted as idle. The virtual-time test has a slow worker, not one that is stopped, and showed neither.

The conclusion now needs a minimum load, and a gap of 6 ms between batches counts as busy. A trace then showed a second fault: the capacity was that of a backlog's last 250 ms, in which little is left to read, and was up to 40% too high.

| Design, on a busy machine | Runs | Calls admitted in each second from 20 to 35 s | Refusals after the quota has ended |
|---|---|---|---|
| Before | 1 | 0 to 502, and under 32 in eight seconds | For 1 s |
| A load of 70% | 3 | 14 to 228, and under 32 in one, one and three | For 4 to 6 s |
| **50%, and a capacity from 2 s of backlog** | 2 | 22 to 193, and under 32 in none and one | For 2 s |

The rate still dips about every 10 s, when the rising target finds the capacity. The onset is unchanged: the calls that the worker already has leave no room for 10 s.

**Calls that ring after 15.5 s** are explained, by reading. A refusal that arrives after the application's first retransmission cannot be reported, since another copy may be under way. The application then repeats its INVITE until one is admitted, and 15.5 s is its fifth repetition.

## The burst

`congestion/small/gateway-burst` refused 0.2 to 15% of its messages in ten runs. A trace of one, at the end of reading the burst:

| | Predicted | True |
|---|---|---|
| The queue of 10,400 requests | 2,510 to 2,580 ms | 1,950 ms |
| Unread input | 680 ms, the time since reading began | About 120 ms, by the pings |
| The allowance, which had fallen for the same 680 ms | 2,990 ms | |

So the time of reading counts twice. [Counting it once](alternatives/1705-reading-counts-once-on-edf04c9c.patch) cut the refusals of a virtual burst with realistic costs from 1,510 to 103.
But a tenfold flood of the uplink then waited 7.6 s, as in [1463](1463-pacing-calls.md), and a surge's refusals outlasted their bound. Until it ends, that burst is a flood. Not kept.

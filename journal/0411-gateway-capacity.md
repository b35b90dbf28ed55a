# A gateway worker's capacity, and its admission under load

**Problem.** The gateway's scenarios assumed 100,000 messages/s for a core, and 6,000 for 10% of one, without a measurement. They
overloaded the worker before their fault.

## Calibration

The load rises every 5 s, half in each direction, with two proxies and 800 bytes a message. The capacity is the last step before a
message is lost, or a second's p99 exceeds 500 ms. We took the median. The three runs of each row used successive builds of
[0410](0410-one-admission-queue.md), and only the last full one was `congestion/gateway-capacity.toml` itself.

| Gateway | Runs | Capacity | The admission of 0312 |
|---|---|---|---|
| One worker on a 32-vCPU AMD EPYC VM | 85,000; 70,000; 80,000 | **80,000** | Not run |
| 10% of a core on a shared machine | 3,750; 4,000; 4,250 | **4,000** | 4,750 at a quieter time; 4,250 beside the second run |
| The same, calls/s | None failed at 140. Offered 170 and 200, about 145 and 140 completed | **145** | |

**A virtual CPU has no constant capacity.** At one offered load, successive seconds delivered from 43,000 to 83,000 messages. In two ramps, the
generator's CPU time for the same work differed by a third. Pinning the worker, with its likely SMT siblings idle, did not help.

## Results

Three runs each. No phone handshook.

| Scenario | Full size | `small` |
|---|---|---|
| Surge: lost from 15 s after it | **7,122**; 0; 0 of 1.7 million | 0; 0; 0 |
| Outage: the same | **1,546**; 0; **42,654**, the last with a p99 of 655 ms | 0; 0; 0 |
| Twice the capacity: delivered/s | 80,600; 77,800; 96,500 | 5,490; 4,860; 4,930 |
| Its refusals' p99 in the worst second, with the round trip | 123 ms | 360 ms |
| 400 calls/s: completed/s | Not run | 172; 194; 158 |
| Its phones left ringing, and failures of admitted calls | | 0 |

**Three full runs miss the goal.** The first two had recovered, to a p99 under 15 ms, 6 and 9 s after the cause. Then the worker, at a full core, fell below
the offered 68,000/s for one to six seconds, presumably with its host. Within 10 s of an overload, a delay of 0.5 s lowers the timeout at once, so that
became refusals. The third lost messages from 33 s after the outage; we did not examine its time series. The next section tests a threshold of 1 s.

## A threshold of 1 s

On 10 exclusive CPUs of the shared machine, one run of `gateway-capacity.toml` measured 85,000 messages/s. Copies of both scenarios then
offered 72,250/s, alternating between `kLongQueueDelay` of 0.5 s and 1 s. Losses count from 15 s after the cause.
"Throughput" is the gateway's count of forwarded messages while it used all of its CPU time.

| Scenario | Threshold | Lost | Failure | Throughput at the failure |
|---|---|---|---|---|
| Surge | 0.5 s | 0 | None | |
| | 0.5 s | 0 | P8 for one phone, at 13.8 s | Below the load: 2,700/s |
| | 1 s | 0 | Invalid: generator lag of 139 ms at p99 | Below: the lag peaked at the surge's end |
| | 1 s | 0 | Invalid: lag of 383 ms. P8 for 1,229 phones | The same |
| Outage | 0.5 s | **54,007** | Losses from 73, 77, 83 and 92 s | Below: 62,800; 62,900; 60,000; 66,900/s |
| | 0.5 s | **35,843** | Losses from 69, 79 and 87 s | Below: 65,400; 62,800; 59,000/s |
| | 1 s | 0 | None; no second of the window was below 68,800/s | |
| | 1 s | **42,773** | Losses from 83 s; p99 of 918 ms | Below: 60,800 to 69,100/s from 80 to 86 s |
| `small` outage at 3,400/s, four concurrent runs on shared CPUs | 0.5 s | **2,157; 2,449** | Losses after 85 s; p99 of 1,049 and 1,311 ms | Below: 3,140/s in both |
| | 1 s | 0; 0 | p99 of 1,180 and 786 ms | Below: 3,130 and 3,250/s |
| The same, beside the other four `small` scenarios, which passed | 1 s | **924** | Losses from 65 s; p99 of 721 ms | Below: 3,200/s from 59 to 65 s |

Every late loss followed a fall of the throughput below the offered load. These runs do not show whether the host caused the fall.
With 0.5 s, a deficit of 7 to 18% for one or two seconds restarts refusals, and each restart extends the 10 s in which the next can occur.

**The threshold stays at 0.5 s.** In the concurrent runs, 1 s avoided or postponed the losses, but the outage failed with both values at both sizes, and
the full runs are too few to separate the threshold from the host. The constant also determines the timeout after an overload (2 s instead of 1 s) and
how long delays above it count as a burst (3.75 s instead of 4.25 s), so two tests of `OverloadMonitor` fail with it.

In all four surge runs, the throughput also fell below 4,000/s for one or two seconds, 5 s after the surge began. Its backlog reaches the
timeout then, so the refusals are the likely cause; we did not profile it, or trace the P8 violations.

Goodput above the capacity also reflects the host. To cancel that, one run alternated between 80,000 and 140,000 messages/s every 3 s, twelve times,
on the shared machine. It delivered 65,800 and 60,900: **92% of the peak.**

## Other builds in the small scenarios

Single runs, unless stated.

| | 0312 | 701cdaf |
|---|---|---|
| Surge | Passed | 19,826 lost, p99 of 20 s; the generator also lagged |
| Outage | 2,004 lost | Not run |
| Twice the capacity | Passed, with 5,930/s | No prompt refusal; p99 of 12 s from 15 s after its end |
| Calls | Passed, with 137/s. 1,082 calls went to voicemail, against 92 to 211 now | Not run |

So much of 0312's failure at this size was its calibration, and these runs do not show that it loses CANCELs; 0312 found closed connections in half
of its runs. Its goodput is no lower than 0410's: side by side at 9,500/s, it delivered 4,150 against 3,920. With a surge from
4,040/s, which is the whole capacity, both failed three runs: 0312 lost 322 to 3,716 messages, and 0410 lost 1,872 to 6,387.

`small/gateway-burst.toml` lost nothing in three runs of either admission on two exclusive CPUs. On shared ones, one run of three
needed over 4.75 s, and refused 26 of its 14,700 messages.

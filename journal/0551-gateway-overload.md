# A gateway's overload loses messages

**Found by** the scenarios and reviews of 0312, 0322, 0410 and 0411, and by a slow test.

| Part | State |
|---|---|
| A slow core starves an ordinary phone; small identities saturate it; a stalled core reorders a call | Fixed: [0790](0790-slow-core.md) |
| Loss reorders a call's requests | [0756](0756-loss-reordered-a-calls-requests.md) |
| CANCELs are lost | Callees recover: [0793](0793-cancels-lost-in-an-overload.md) |
| One trunk shortens every queue's timeout | Fixed |
| Losses over 15 s after an overload | Two causes are fixed, but the scenarios do not confirm it |
| Throughput collapses in a surge | One of two causes is fixed |
| The core's excess requests monopolize a worker | **Open**; no fix is possible in the gateway |

All runs are single `small` scenarios on six cores of a 32-core machine with a load average of 35 to 120. A gateway with 10% of a core carried from 1,500 to over 4,000 messages/s, within one run.

## A timeout for each queue

A worker had one timeout, from the longest delay of any queue. Each queue now has its own `QueueTimeout`. 0410 had tried that, and found that the core's queue filled late and then began with its own long timeout.
So no queue's timeout exceeds that of the worker's own queue, or of most of its trunks: either shows that the worker is the cause. The trunk protocol is unchanged.

## Refusals long after an overload

1. For 10 s after an overload, any delay over 0.5 s lowered the timeout to 50 ms, and restarted those 10 s. Now only a delay that reaches the timeout of 1 s does.
2. By reading: at 85% load, the backlog of a 1.2 s stall stays above 0.5 s for over 4.25 s, and was refused although it was shrinking. A delay below three quarters of the backlog's peak no longer counts.

**Cost:** such backlogs are now delivered late instead of refused. `queue_timeout_test.cc` shows all three changes, two of them with tests that were expected failures.

**The scenarios show no gain.** This machine could not hold a load at 85%. Side by side, the messages lost from 15 s after the cause were:

| CPU limit | Surge, before | Now | Outage, before | Now |
|---|---|---|---|---|
| 10% | 3,981 | 5,830 | 24,995 | 30,970 |
| 13% | 0 | 0, but a p99 of 524 ms | 18,076 | 23,278 |
| 16% | 0 | 0 | 0 | 0 |

At 10%, the throughput of both builds was below the load for many seconds, which is a new overload. The newer build, which has all changes of this release, delivered 6 to 13% less in three pairs of `gateway-overload.toml`. We did not
find why; the selector and the timeouts have under 1% of its profile. Both passed `gateway-burst.toml` and `gateway-call-overload.toml`. The two full-size scenarios were not run, and remain expected failures.

### The lower goodput (open)

Seven later rounds ran `small/gateway-overload.toml` with four builds at once on four CPUs of a busy machine. The generator lagged in most runs, so they compare the builds only roughly.

| Build | Mean messages/s from 15 to 30 s |
|---|---|
| 0.3.0 | 2,081 |
| Before a timeout for each queue | 1,650 |
| With it (e1a9261) | 1,778 |
| 200a759 | 1,604 |

So the loss precedes the new timeouts. In three valid pairs, 200a759 delivered 21 to 25% less than 0.3.0. A fourth pair under `perf` showed no loss, and similar profiles. We did not bisect further.

## The collapse

It had two phases. When the timeout fell, it expired the backlog three times as fast as that had arrived, and each batch refused all of it first. A batch now refuses one request for each arrival and 128 more, besides those older than 4.75 s.
At 10%, the worst second of that phase had 1,090 messages before and 1,336 now; at 16%, 3,965 and over 6,000.

The other phase remains. During a tenfold surge, reading and queueing the core's requests takes nearly all the time: 47 messages in the worst second at 10%, and about 1,000 at 16%, in both builds.
`test_gateway_keeps_half_of_its_throughput_in_each_second_of_a_surge` is still expected to fail.

## An overload of the downlink alone

Offered 20,000 requests/s, the gateway forwarded none, and read and refused only 5,000 to 12,000. The rest collected at the sender, so it still forwarded none 25 s after the end. The profile is flat, with 5% in the largest function of ours.

To keep 90% of the goodput at five times the capacity, a refusal may cost 2.4% of forwarding, or 0.3 us. Framing and one parse take 0.5 us (0410), and without them a CANCEL looks like any request.

| Option, none built | Result |
|---|---|
| Stop reading the connection | Full goodput, but of ever older requests, which the core has given up; CANCELs and probes wait behind them |
| Reset the connection | Discards CANCELs, BYEs and responses with the excess |
| Reserve half of the time for forwarding | The first option's faults, at a lower load |

A refusal is better than each, so only the core can limit this load, as the manual requires. `test_goodput_survives_an_overload_of_the_downlink` is still expected to fail.

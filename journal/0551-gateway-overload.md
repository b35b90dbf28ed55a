# A gateway's overload loses messages

**Open.** No fix was attempted, for lack of time. This entry adds a test that is expected to fail for each part.

**Found by** the scenarios and reviews of 0312, 0322, 0410 and 0411, and by a slow test. A tester (a model) also reported 8 of 344 uplink CANCELs lost.
We have no script of that run, and did not determine in which direction the CANCELs below are lost.

The scenarios ran on a 32-core machine that other work overloaded, so their figures show the failure but not its size on an idle machine.

| Part | Cause | Test | Result |
|---|---|---|---|
| Losses over 15 s after an overload | Each delay over 0.5 s restarts the 10 s in which the next lowers the timeout | `RefusesNoShortBacklogFrom15SecondsAfterAnOverload`; `congestion/gateway-outage` and `gateway-surge` in `test_known_misses.py` | The unit test fails 32 s after the overload. The two scenarios were not run for this entry |
| Throughput collapses in a surge | Probably the cost of refusals; not profiled | `test_gateway_keeps_half_of_its_throughput_in_each_second_of_a_surge` | Collapsed in 2 of 2 runs; in the first, from 3,060 to 5 messages/s. It came earlier than in 0411, so it may have the next row's cause |
| The core's excess requests monopolize a worker | It must read and refuse each one | `test_goodput_survives_an_overload_of_the_downlink` | 92 and 102 messages/s at five times the capacity, against 3,600 |
| CANCELs are lost | Not traced. In 0312, the core closed its connection when probes timed out | `test_call_overload_leaves_no_phone_ringing` | 13 phones left ringing with 1% of a core; none with 2% or 10% and fewer cancelled calls |
| A slow core starves an ordinary phone | Not traced. It passed once in 0322 | `test_ordinary_requests_pass_the_backlog_of_many_identities[3000-200]` | Failed in 3 of 3 runs |
| Loss reorders a call's requests | A flow is unordered, as P5 says, and the gateway does not sort by CSeq | `KeepsTheOrderOfACallWhoseFirstRequestIsRetransmitted` | Deterministic |
| A stalled core reorders them | After 1.5 s a request counts as read, and its call may change connections | `KeepsACallOnOneConnectionWhileTheCoreIsStalled` | Deterministic |
| Small identities together saturate the core | Those under 10 KiB/s share no window | `BoundsTheUnansweredBytesOfManySmallIdentitiesOnCommonConnections` | Deterministic |
| One trunk shortens every queue's timeout | A worker has one timeout, from its longest delay | `BacklogOfOneTrunkLeavesTheTimeoutOfAnotherUnchanged` | Deterministic |

The unit tests are in `tests/unit/gateway/known_misses_test.cc`, and the three new slow tests in `tests/integration/test_gateway_known_misses.py`.

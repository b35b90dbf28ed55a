# Review of the tests that changed after release 0.1.0

## Problem

Most of the product changed at once, and with it 111 existing files of tests, scenarios, mutations and
checker rules. A fault test may not be loosened, retimed or reseeded to pass, and a wrong one must be
replaced by one as strict. A reviewer who wrote none of the changes read them.

## Method

`git diff --diff-filter=MDR aa7a684 main -- tests scenarios model tools/checker clients/python/tests`,
reduced to the hunks that remove a line. Checker rules, scenarios and the simulator's checkers and fault
schedule were read with their additions, because an added line can be an exemption. Not read: report
formatting, the simulator's process wiring, and the harness files `etcd.py` and `library_phone.py`.
The review ends at 9a795b3.

## Weaker without a changed promise

| Change | Why it was weaker | Outcome |
|---|---|---|
| The checker's P5 ignored an acknowledged, undelivered message if it also had a failure response. | A gateway that acknowledges and then answers 503 passed. | Restored in 328d32c. |
| A packet limit on one node exempted every phone from P2, and turned off "delivered or reported as failed". | An exemption for the whole cluster is the fault of journal 0190 again. | 328d32c keeps the P5 rule, and exempts a phone only if all of its routes are limited. A limit on one gateway still exempts all phones; `max_undelivered` bounds that. |
| `test_isolation_needs_no_privileges` isolates every proxy instead of one. | It shows that packets are dropped, which a second copy would hide, but no longer a takeover or that the filter spares other nodes. | Accepted. `faults/proxy-isolation.toml` and the audit have the takeover, outside CI. |

## Changed, and justified

| Change | Verdict |
|---|---|
| `status` became `assert_healthy()`, which ignores problems that name the SIP core. | `status` now fails without a core, and these tests have none. `test_status_follows_failures_and_recovery` requires exit status 0 with a core. |
| Two `FaultTimelineTest` cases were deleted. | `route_ledger_test.cc` has their cases with the shorter repair times. |
| `TrunkMessageTest.AcceptsOnlyCanonicalEncodings` was deleted. | Ignorable extensions contradict it. Fixed-byte tests and the fuzzer's trunk target remain. |
| An unreachable phone gives 430, not 480; a 100 may precede a response. | Changed promise. |
| Equal repeated Content-Length headers are accepted; folded headers are compared unfolded. | Changed promise. Conflicting lengths are still refused, and the length is now asserted. |
| A response with an altered Via must be dropped, instead of reaching the core. | Stricter. |
| `AbandonsEveryMessageOfOnePeer` expects a timeout for a forwarded message. | Stricter: "unreachable" now means "not sent". |
| A revocation with a paused proxy must name that proxy, instead of succeeding. | Stricter. |
| Two tests set `core.connections = 1`, and two select UDP. | They keep their former set-up under new defaults. Other tests moved from UDP to TCP with the default, so a UDP core is tested less. |
| The simulator allows a duplicate after a gateway has lost the core. | That fault is new, and 0.1.0's P5 named the case. It covers only unacknowledged messages that this gateway had received. |
| The simulator allows a prompt to an unvalidated address. | Warm restart. It checks the rate, and that the same proxy had validated the address. |
| The simulator draws other faults for a seed. | New kinds of fault; every former kind remains, and the second failure comes sooner. |
| `AnswersActiveTrunkWhoseHeartbeatIsDelayed` idles for 2.2 s, not 2.5 s. | The trunk timeout fell from 3 s to 2.5 s. The assertion is unchanged. |
| Three mutations were rewritten. | The same defects in moved code, with the same expected violations. `no-duplicate-suppression` now also has to disable the SIP transactions. |
| The limit that a run must exceed fell from 1 ms to 0.001 ms. | It tests the exit status, and a takeover can now be faster than 1 ms. |
| A test waits for a log line; a scripted core closes gracefully between tests. | Logs are written by a thread now; the second is teardown only. |
| The model lets a worker load a flow at any time. | A superset of the former behaviours. |
| 12 scenarios gained `max_undelivered`. | They had no limit. Some are generous: 5% in `random.toml`. |

## Tests that were added after 0.1.0, and then relaxed

| Change | Verdict |
|---|---|
| `short-nat-timeout.toml`: `max_undelivered` rose from 1,000 to 1,600. | It can no longer detect phones that never adapt. The new `nat-adaptation.toml` does, with a limit of 0. |
| Voicemail for a closed flow may take 7 s near a fault, not 0.5 s. | The goal allows that during a takeover. The rule applies it near a fault of any role, which is wider. |
| 15 call scenarios went from 6 to 9 proxies, and got more Kamailio memory. | The memory follows the longer `wt_timer`. The commit gives no reason for the proxies. |

`call_judge.cc` excuses more than the documents do: an established call whose core node failed, and a
phone left ringing by a call placed just after a gateway's fault. The audit of journal 0220 holds both.

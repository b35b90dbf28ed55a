# Review of the tests that changed after 0.3.0

This entry is **model-reviewed**: a model that wrote no product code read every edit to an existing test, harness and checker from 599be4f to **7ad3b8d**, and no person has.
It read the diffs, and did not run these tests. Files that are new since 599be4f were read only where they replace old code.
That model wrote the simulator's `--strict` ([0558](0558-loosened-tests.md)) and the mark in `test_core_overload.py` ([0551](0551-gateway-overload.md)), and it updated two mutations ([0681](0681-two-mutations-did-not-apply.md)), so this review does not cover those.

## Replaced, because the old test required a bug

| Test | Verdict |
|---|---|
| Three tests of `503 no-core` | No gateway can prove that answer (0511). They still require that an expired request never arrives. The phone's response may now take 40 s instead of 15, which is the fix's cost |
| Python's refused call | It required success for an unsent request. The new one requires the error, and keeps its other assertions |
| No REGISTER at a flow's renewal | Clients now send one. The softphones must still send none, and a new test requires that a binding outlives its flow without any |
| The renewer's tests in C++ and Python | Every old case remains, with a registrar's responses |
| Kamailio's upgrade | It required a new dialog key, and now requires the same one |

## Narrower than before

| Change | Verdict |
|---|---|
| The simulator's I11 lets a store return a record while its disk refuses commits | Accepted. A full store must serve reads (0540). The checker uses its own record of the failed commit, and still checks "absent" and the store's status |
| `test_requests_of_a_call_share_a_connection_to_the_core` has one gateway instead of two | Accepted: order is promised only within a gateway, and the assertion is unchanged. Why the phone changed its gateway is inferred, not shown (0664) |

## As strict, or stricter

| Change | Remark |
|---|---|
| The replay checker counts keepalives on TCP | Each still allows exactly one reply |
| The SIP fuzz target's checks moved to `sip_hops.h` | All remain, and local responses are checked too |
| The log's wrap-around waits for replication | A precondition of the test's own edit of a table |
| The fixtures of gateway workers, Kamailio pools and phones moved | No check changed |
| The theft tests' registrar lists Contacts, and answers queries | Each phone must still register again |
| `arp_ignore`, the shift of `time()`, `exhaust_memory`, and the store's, relay's and core node's fixtures | Set-up, or added checks |
| All other edits | Added cases, or new arguments |

## Testers' scripts

A fix made one script's set-up impossible (0600). Its variant waits for the quarantine's metric instead of its directory. The corruption, the disk and the verdict are unchanged.

## Later changes

Another model, which wrote none of them, read these.

| Change | Verdict |
|---|---|
| The simulator's `--strict`, and the two repaired mutations | Each option only removes an allowance or lengthens a surge; the defaults are unchanged |
| A voicemail call passes one core node, not two | Equally exact. The second node was the bug of 0525 |
| The pool's scripted gateways start inactive | Set-up. They answered no probe before either, and no assertion changed |

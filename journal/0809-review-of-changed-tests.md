# Review of the changed tests, from bf2df18 to a47ac63

A reviewer (a model) read each change to a test, harness or scenario from bf2df18 to **a47ac63**, and the manual's changes since d379757.
The rule is that a wrong test may be replaced only by one as strict. No checker, simulator or existing scenario changed. The previous review is [0709](0709-review-of-changed-tests.md).

## Verdicts

| Change | Verdict |
|---|---|
| `test_registration_and_call_survive_agent_and_gateway_restarts` checks the registrar's log | **Repaired.** It no longer saw REGISTERs without a Contact. It now also requires exactly one for each agent start. The gateway restarts 1 s later than before. |
| `test_peer_that_lacks_a_logout_relays_no_message_to_the_phone` is unmarked | **Repaired.** Any response passed; now only 404 does. The case that stays open got an expected failure. |
| `test_seed_meets_its_bounds` | **Repaired.** Fixed seeds kept a non-strict mark, and could not fail. Only the three open ones have it now. |
| The empty budget's challenge and the TCP fallback left `known_misses_test.cc` | Accepted once each remaining case had an expected failure |
| Two tests in `test_kamailio_revocation.py` revoke before the restart | Accepted: only that order still leaves a revoked Path. The other order is tested for its push, but no longer for ringing. |
| `test_store_that_starts_with_a_permanent_read_error_rebuilds` | Accepted: the same 90 s, without restarts. It no longer runs the manual procedure, which only its failing branch did. |
| The revocation with empty stores | Stricter: the proxy must wait, and then deny. A restored plan is a new expected failure. |
| `test_plan_from_before_the_first_start_publishes_no_map` | Stricter, but `slow`. Stores on other machines remain an expected failure. |
| `StoreThatWasUnreachableDoesNotUndoACorrection` supplies `correct-time` | Narrower input, stricter assertions. Accepted with the proof in 0740 and the upgrade step. |
| `EarlierReleaseCorrectsAMajority…` is split | Accepted: the same three inputs and bound |
| `UnansweredEmergencyCallLeavesItsFailedNode` cuts the node 3 s later | Accepted: the assertion is unchanged, and `EmergencyCallLeavesFailedNodeWithoutRepetition` covers the earlier failure |
| `LoopDetectedResponseReachesCallerOfUnmovedEmergencyCall` | Accepted: its control moved to the cases that hide 482 |
| `CancelOfMovedEmergencyCall…` expects the CANCEL after the cut | Weaker than the expected failure that it replaced, which required it directly behind the INVITE. Accepted: it requires delivery within 2 s, and the manual states that the carrier can ring until then. |
| `test_call_of_a_peer_that_has_just_resumed_is_not_reported_as_lost` waits 4 s | Accepted: the wait precedes the fault, and no bound changed |
| `test_core_overload.py`'s `[3000-200]`, and the two foreign disks | One was marked and then unmarked, the other the reverse. Their limits are unchanged. |
| Unmarked: the restarting proxy's drain, the undone rotation, the killed revocation, the library's rejection, both order tests, the silent peer, two renewals, the new certificate's push, and both `CorrectedTimeSurvives…` | As strict or stricter |
| `add_flows`, `FakeCluster`, `RandomFaultTest`, `KamailioNetwork`, and the minority's, relay's, worker's and store's fixtures | Accepted: no expectation or seed changed |

## Runs

- **Can they fail?** On the programs of d379757, 49 of 77 new or changed default integration cases at b39e109 failed, and 4 were expected failures. The 24 that passed
  guard older behaviour or a fix's side effects. Unit tests, slow tests and later tests were only read for this.
- **Intermittent failures.** With four pytest workers on two shared CPUs, the new default integration cases up to b39e109 ran at least five times each, and the changed files once at 8822c0d.
  A selection of 123 unit tests, around those that had changed by 630a06d, passed 60 times. The cases added after c353fc0 were not run.
- **One failed:** `test_restarted_agent_reaches_a_dialog_whose_contact_is_a_gruu` took a second copy of a 200 for its request. By reading, the agent was killed before it acknowledged the first.
  It and a similar test now match the request. It then behaved as expected in 23 runs.

## The manual and the code

The README kept a fixed bug and outdated seed counts, and the changelog said that a slow core's backlog resets no connection. The manual lacked the need for Linux 5.4 and the longer handshake timeout.
Each was reported for correction.

One regression is open, with an expected failure: after a core's receive buffer has shrunk, a large message can be lost (0813).
No test shows that a gateway does not resend an emergency call on UDP (0812).

# Review of the changed tests, from 006aafc to 1bf984a

A reviewer (a model) read each change to a test, harness or checker from 006aafc to **1bf984a**, and in 2eb6957.
The rule is that a wrong test may be replaced only by one as strict, and that an expected failure covers only its own bug. The previous review is [0809](0809-review-of-changed-tests.md).

## Verdicts

| Change | Verdict |
|---|---|
| The network audit ends as an expected failure if only final CLOSEs and first answers exceed P8 | **Repaired.** It set aside any number of final CLOSEs; now one for each proxy. P8 allows the first answer on a new route or TCP connection. It does not allow the CLOSEs, and does not clearly allow an answer after a return to UDP. So such an audit shows an open bug, and never passes. |
| Two non-strict marks in `test_core_overload.py` | **Repaired.** They hid any delay and any run of adjacent reversals, even on idle CPUs. Now they need saturation, which means that the test's thread waited for a CPU for a tenth of the time, and cover only one swapped pair. That share was 0.01 to 0.06 on idle CPUs. On one shared CPU it was 0.40, but 0.05 in the order test, which can therefore still fail there. |
| The shrunken buffer's test | Accepted: the earlier case is unmarked, with the same limits. The new marked case depends on timing; its mark would also hide a timeout in its warm-up. |
| Five revocation tests expect status 1 instead of 0 | Accepted as a cost (0930). Each also checks the message, and keeps its later assertions. It narrows what 0.3.0's manual implies: without etcd and one zone together, the command no longer succeeds. The phone is still cut off. |
| The revocation's expected failure with one empty store became one with two | **Repaired.** The nodes still lose that revocation, now unconfirmed, so both cases are there. Their marks accepted any failed assertion, and now accept only an admitted phone. |
| `gaps-gateway-drain` and `network-outage-10x-messages` are expected failures | **Repaired.** Any violation was accepted; now only the observed one is. The older scenarios' marks still accept any. The second scenario passed in our one run, and we did not run the first. |
| Seed 9076609 is marked, and six other seeds are unmarked | **Repaired:** a seed is deterministic, so its mark is strict. It passed at 006aafc. We did not verify 0923's explanation that only its random numbers have shifted. |
| `CorrectionSurvivesAnEvenSplit…` is rewritten and unmarked | Stricter: both stores, and errors of both signs. The case with most proxies behind has its own expected failure. |
| Unmarked: the resumed node's early voicemail, and the client that ran out of memory | As strict |
| The fixtures and helpers of the agent's, key ring's, flow's, stale evidence's, gateway's and Kamailio's tests, and new parameters of existing tests | Accepted: no expectation, limit or seed is weaker |
| 2eb6957: a fixture, one marked test and three marked seeds | Accepted. All four are now unmarked. |

## Runs

- **Can they fail?** Each of these failed with its fix reverted: the six new or rewritten `ProvisionalTimeTest` cases, `IgnoresProvisionalResponseAfterFinalOne`, `StaysOnNodeThatIsAvailableAgain`,
  `OwnerUpdateEndsAtAProxy…`, `test_tool_that_answers_a_retransmission…`, `test_phone_with_a_translated_port_is_confirmed_by_ringing`, `test_timeouts_alone…`, `test_wrong_key_of_a_keystore…`,
  and the new assertions of the package's and the silent carrier's tests. For the other new tests we relied on their authors' runs; the last assertions of `test_restored_plan_adopts_later_exclusions` were only read.
- **Intermittent failures.** None. With four pytest workers on two CPUs, 68 new or changed default cases at e2f6bf9 ran five times, and 16 that later changes affected ran five times at c162191.
  The package's test was not among them.

## The manual and the code

The guarantee that a revocation survives a restored zone holds only for a confirmed one, and now says so. Reported for the README: a correction of cluster time that most proxies undo (0740),
the loss of an unconfirmed revocation, and that P8's text does not credit a return to UDP.

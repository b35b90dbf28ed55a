# Tests that were loosened after they failed

**Found by** a model that read this journal for 0.3.0. Reviews such as 0304 had named misses, but left the looser tests in the tree, so the suite passed.

This entry is **model-reviewed**: a model that wrote none of those changes compared each with docs/guarantees.md, and no person has. It fixes no miss.

## The old test was right, and is back

`sigedge-simulator --strict NAME` applies one original check, and `test_strict_simulation.py` runs each. It is a slow test, so CI does not. The default checks are unchanged.

| Name | Original check | Failing seeds | Now |
|---|---|---|---|
| `progress` | Recovery in 60 s, not up to 240 s | 7 of 1,500 | Expected to fail. No promise states either bound |
| `settling` | Congestion ends in 15 s with TCP phones | 2 of 360 | Expected to fail |
| `transactions` | The same with SIP's retransmissions | 1 of 120 | Expected to fail |
| `core-reset` | The 5 s bound after a reset of the core's connection | 3 of 2,000 | Expected to fail |
| `isolation-repair` | One interval plus 5 s after isolation from phones | 2 of 500 | Expected to fail |
| `long-surge` | Surges of up to 20 s | 0 of 360 | Must pass |
| `cut` | The 5 s bound in a cut's first 5 s | 0 of 1,000 | Must pass |
| `sip-burst` | Hitless takeover in a burst of SIP's copies | 0 of 10,000 | Must pass |

Without `--strict`, the same seeds passed on a slightly earlier commit; of congestion, we ran only the first 120 that way.

**The message audit's 65 s after isolation is a weakened promise.** Release 0.2.0 promised 35 s, and 0.3.0 changed P2. Entry 0304 accepted the test because "P2 states it".
The audit keeps 65 s, and `isolation-repair` has the old bound.

| Other test | Now |
|---|---|
| `congestion/keepalive-overload` was deleted | Restored without a change, and expected to fail in `test_known_misses.py` |
| An idle phone recovers in 30 s, not 20 s | `IdlePhoneIsReachableWithin15SecondsOfALongOutage` is stricter, and expected to fail |

## The old test was wrong, and the new one is as strict as the promise

| Change | Reason |
|---|---|
| Ring delay excludes a pause under 0.75 s | Nothing passes a paused gateway, and no promise detects so short a pause. Only the overlap is subtracted, though also for a node that the call did not use |
| P8 credits a discovered proxy, a reopened route, and changes in an overload | P8 states those constants. Each needs a change that the phone saw, and a discovery counts once |
| REFUSAL is not unprompted | It answers the phone's fragment. The simulator does not check that there is at most one for each |
| The excuse of an expired mapping ends only with a new mapping | A datagram through another mapping reveals nothing. The miss that this hides is `AdaptsToANatThatExpiresOnlyItsFilterForTheStandby`, which is expected to fail |
| An interrupted repair counts from the overload's measured end | P2 says so, and that end is at most 15 s after the cause |
| Uplink duplicates for 15 s after an overload | P5 allows a retransmission after a timeout, and the checker requires one. Downlink has 2.5 s again |
| The call audit accepts a second BYE | P5 and core.md allow it. It needs a failed core node and a timeout. Release 0.2.0's core.md did not list that case |
| `short-nat-timeout`: 1,600 undelivered, not 1,000 | P2 excludes downlink after a rebinding, which predicts 1,540. One run lost 1,547, all excused. `nat-adaptation` checks the old limit's purpose with 0 |
| `random`: 5% undelivered | It had no limit before |
| `UDP_GRO` loosened the overflow limit | Since 633ea2d, each dropped packet counts as the most datagrams that it can hold |

## Weaker, and not restored

| Change | Verdict |
|---|---|
| Gateway scenarios assume 80,000 and 4,000 messages/s | The old figures exceeded the measured capacity, so those tests were wrong. We cannot confirm that the small ones reach 85% on an idle machine. The full ones still fail ([0551](0551-gateway-overload.md)) |
| Call scenarios have 9 proxies instead of 6, and 24,000 phones instead of 60,000 | A lighter load, and nothing shows that the old one was wrong: 0201 says that the proxies were added for a mistaken reason. It records no failure that this hid. We had no idle 32-core machine for the old size |

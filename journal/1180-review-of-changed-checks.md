# 1180: Review of the checks that changed since 0.4.0

This review is model-made, by a model that wrote none of the changes. It covers the changes since b5513c7 to scenarios, checkers, fault tests and `docs/guarantees.md`.

A changed test must be as strict as before. A deleted mechanism's promise needs a test on the new one. Only P2's table and P8's bounds were meant to change; a verdict of
"follows from the design" means that. Any other wider exemption is a miss.

Where a bound had changed, the old one was put back and run. The scenarios ran once each unless stated, on a busy machine. The audits and full-size scenarios were read, not run.

## Loosened, and still so

| Check | Change and evidence | Now |
|---|---|---|
| `congestion/network-*` | Limits rose from 200 to 280 and from 580 to 620 packets/s, because three routes load a link more. That does not explain it all. At 200, 0.4.0 passes `network-outage`. The new code loses 45 messages after the recovery time, and with two routes 1 and 5 in two runs, with an added p99 of 2.9 and 4.7 s instead of under 0.5 s. It passes at 280. | Known issue; new expected failure `network-outage-two-routes` |
| Fleet rate: four standard deviations | The bound is the larger of 1.25 and 1 + 4 √(3 (1 + 5/b) / E), for b seconds of baseline and E packets in 5 s. From the files' rates, that is 1.26 to 1.33 in 25 of the 144 scenarios with a failure, and 1.8 in one. Another 16 have an event before 2 s, so the rate is not checked, and the report does not say so. | Kept: chance needs a margin. The 21 scenarios with `max_packet_rate_ratio` have none |
| Fleet rate: fewer than three routes | P8 has no such exception, but the check is off. | Known issue, without a test |
| Fleet rate: overloads | A link limit counts as an overload throughout, so a node's failure on limited links is unchecked unless the scenario has `max_packet_rate_ratio`. | The `limited-links` and `two-slow-links` scenarios have it |
| Fleet rate: gateway outages | Without a gateway no route works, so P8 does not apply. The interval plus 5 s after their return is an added exemption. `faults/gateway-outage` passes with unexcluded peaks of 1.51 and 1.70. | Stated in `load-testing.md` |
| Message ledger: one more delivery for each retransmission of the core | A new exemption, but bounded, and only for a gateway that is not preferred. The generator's message phones have no request filter, which the call phones have. `max_duplicated` does not count these copies. | Kept |
| Diversion by a minority's proxy | The old test's last retransmission forbade a diversion while the other route answered. Now 1 of 8 does. A gateway that is silent for 750 ms also loses its messages to another. Both widen the case in which a request executes twice. | Known issue |
| `faults/gateway-and-two-proxies`, `faults/restart-without-etcd`, `overload/congested-links`, `congestion/network-surge-10x-messages` | They became expected failures that accept any violation. The first lost 2 of 4,028 messages and reached 2.35 times the packet rate, which the README omitted. The second reached 1.29, the third passed, and the fourth recovered late. | The first two accept only their known violations. README corrected |
| Search among 12 addresses, `unlisted_proxies` | Became expected failures. The case of crashed proxies lost its unit test. Restored, it loses up to 33 successive messages, 5.5 minutes; 0.4.0 lost none. | Known issue corrected; test restored as an expected failure |
| Handshake after the loss of records | 90 s became an expected failure under 5 minutes, and 2 minutes became 3 (measured: 158 s). | Known issue |
| TCP fallback after an outage | Within one message became an expected failure under 90 s. | Known issue |
| `test_reconnection.py` | After a restart of all its proxies, a TCP phone reconnects only with a keepalive. One test's interval fell from 600 to 5 s, and another became an expected failure. P2 exempts only a power loss. | Known issue |
| Challenges with an empty budget | The twelfth in a row was answered; now only the first is tested, and the old test fails. | Known issue (a second rebinding in a round) |
| Smaller bounds in `tests/unit/client` | Four retransmissions instead of five; one more round trip after all proxies restart; four connections instead of three after drains; one round instead of 10 s after a lost keepalive. | The last two were 5 and 2 minutes; now 4 and 35 s |
| Network audit: notices | Downlink packets on TCP no longer count as possible notices. | Kept; the simulator counts them |
| Audits: second route after an isolation from phones | The promise audit no longer fails another proxy at that deadline, and the network audit's case is an expected failure. | Known issue |
| `run.assumed_capacity_per_s` | Gateway scenarios scale their goals to the measured capacity, so they cannot detect a slower gateway. Their recovery times became stricter. | Kept; only a benchmark shows it |
| Pinned simulator seeds | Thirteen seeds that had to pass are gone; new parameters gave them other histories. `simulator_seeds` still requires 500. Of seeds 1 to 4,000, four fail. Seed 1068, and 967 of the profile `membership`, have a handshake that P2 forbids. | Known issue added |

Two unchanged slow cases of `test_strict_simulation.py` fail, and stay unmarked: `sip-burst` in 17 of 10,000 seeds (216 is the first), and `long-surge` in 4 of 360 (101).

## Loosened without need, and tightened again

| Check | Change | Now |
|---|---|---|
| Simulator, P4: returned frames | Each return allowed another relay, without limit, even if the return was dropped or nothing had been relayed. | A return counts only if it is sent, and needs a relay that allowed it. Seeds 1 to 1,500 have 1,615 returns, and no violation of P4 |
| Simulator: expected failures | They accepted any violation, such as a reused nonce. | P1, P3, P4, P5, P7 and the other safety properties fail the test |
| Simulator, P8: unprompted datagrams | P8 now allows none for another node's failure, but the checker allowed five. | Only a proxy's own changes count |
| Simulator: recovery after drains | Two retired proxies still earned the longer timeout, although phones have three routes. | It needs as many as a phone has routes |
| Revocation with empty stores | The proxy had to refuse for 60 s, and then for 3 s, which would miss a timeout. | One case lasts 60 s |
| Certificate lists | Equality became inclusion, because a list now has all 128 serial numbers of a node. | The size is exact too |
| Refill of a state directory | Lost its check of the content. | The batches must be equal |
| A message through the minority while two zones are dead | One round trip became 4 s. | One round trip |
| One connection attempt for a message in an outage | Deleted. | Restored |
| A flapping proxy | The tests went with the damping. | `faults/flapping-proxy`: no loss, and 1.06 times the packet rate |
| An address change while a proxy is dead | The test went with the alerts. | A test with P2's time |
| `docs/guarantees.md` | No longer said that `sigedge-load` allows more than P2's table. | Restored |

## Not loosened

| Check | Verdict | Why |
|---|---|---|
| P2's table and P8's bounds, in the guarantees, both checkers and the audits | Follows from the design | The constant of a challenge or TCP connection rose from 1 to 3, and that of a list fell from 4 to 2. All are stated. Listener clients have no flow, so P1 to P3, P7 and P8 are not theirs |
| Fleet rate: drains | Follows from the design | P8 speaks of failures and returns. A failure just after a drain is unchecked too |
| `faults/successive-crashes` | Follows from the design | The third crash comes at P2's deadline, and no loss is allowed. The old timing loses 38 of 4,317 messages; it is now the expected failure `three-crashes-in-one-interval` |
| `takeover/repair` | Follows from the design | The takeover limits are unchanged. Every phone's deadline for its third route is still checked, beside the 99.9% |
| Generator drops | As strict | A run with a violation becomes invalid, never passed. `test_known_misses.py` skips invalid runs, so one drop can turn a failure there into a skip |
| Revocation tests that expect waiting | As strict | Three expected grants of a revoked phone became required refusals. The remaining grant, from snapshots, is a known issue. `--assume-current` is in the changelog |
| `restart_without_etcd`, `node_restarts`, `partition_map`, `unrecorded_certificates` | As strict | Expected failures became required passes, or narrower |
| Route ledger, simulator's route checker | Follows from the design | Two failures and isolations have smaller exemptions than before |
| `test_route_repair.py`, the promise audit's schedule, `network_changes`, `packet_budget` | Follows from the design | New deadlines, and counts for three routes |
| `calls/small/two-zones-dead` | As strict | Two routes keep its voicemail case. It passes with three too |
| Mutations | As strict | Those of alerts gave way to four of routes. The old `trunk-cut.toml` still passes without a mutation |
| Tests of alerts, BUSY and the uplink scheduler | As strict | `route_plan`, `route_repair`, `capacity_controller` and `request_queue` test their successors |
| Tests of releases before 0.4.0 | Follows from the design | Their support ended. No test has phones of 0.4.0 on a congested link |

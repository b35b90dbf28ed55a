# 1261: Checking the new repair and search

This records the runs after [journal 1260](1260-repair-and-search.md), and a model-made review of the checks that [journal 1180](1180-review-of-changed-checks.md) lists.
All are single runs on one busy machine. Other parts of the system changed between them.

## Simulator

| Code | Seeds | Failed | Per 100,000 |
|---|---|---|---|
| Before | 100,000 | 148 | 148 |
| The first rewrite, with the production admission | 12,000 | 10 | 83 |
| Changes refill the budget; proxies queue new requests and evict routes | 30,000 | 17 | 57 |
| Evicted routes get a CLOSE | 30,000 | 21 | 70 |
| 2fc18d36, built before its rebase | 81,250 | 30 | 37 |
| With 52b303d4, and the fix for a spare route below | 10,000 | 6 | 60 |

Of the 30, 11 exceed the fleet's rate after two proxies, or a zone and a proxy, fail. In 11 a route is late, 8 of them after congestion, and in 8 messages are. No phone needed a handshake.
**In 4 of the last 6, a third route is late, against 2 of those 30.** Seeds 802527, 807011, 807962 and 809392 pass on the earlier binary and fail without the spare route's fix too.
The limits on replies and evictions under load (ecef77c9, 52b303d4) are the suspects; they were not bisected.

Five failures after congestion were the simulator's own, and passed once it was fixed. Its worker counted the packet that it was reading as a backlog, and with the read rate of an earlier overload,
a proxy stayed busy for ever. **The first guess, that evicted routes delayed those messages, explained only part of them.**

Three changes make the simulator easier, and deserve a second reader:

- The profile `congestion` runs the production `CapacityController` for admission and handshakes, and forgets its estimates when the limits end. Its proxies had no signal of a full link before.
- An admission check crosses the limited link, and an overloaded proxy refuses it. It always succeeded before.
- While limits apply, a second route's time starts again as long as its proxies refuse it. That is P2's condition.

A phone's restart now resets its count for P8 on every path, as in `sigedge-load`. Its last CLOSEs now count.

## Scenarios

The small ones run six times as fast, while timeouts do not. They ran shortly before 18f039e6, except where noted. None lost a message.

| `routes/small/` | Peak packet rate | Result |
|---|---|---|
| `limited-links`, `zone-and-proxy` | 1.12, 1.15 | Passed |
| `carrier-outage`, `carrier-rebinding` | 1.45, 1.30 | Passed |
| `two-proxies-together` | 1.15 at f1a78e9a; 1.25 before that commit, and 1.19 before the rewrite | Passed |
| `two-proxies-1500-ms` | 1.26 | Failed by the rate, and not repeated |
| `two-proxies-loss-symmetric-nat`, at f1a78e9a | 1.16 | One second route took 11.2 s, against 11. Before the rewrite, too few phones had three routes |
| `two-slow-links`; with 1% loss; with symmetric NATs | 1.12, 1.12, 1.11 | 14, 37 and 2 of 7,500 second routes were late |
| `two-slow-links-other-faults` | 1.12 | 12 late second routes, and 83% of the phones had three at the end |
| `deep-queues` | 1.14 | 2,154 late second routes, and 84% had three |
| `reconnect-storm` | 1.33 | 61 duplicates, 5 late messages, and 148 handshakes without a verdict |

| `routes/`, 90,000 phones, at cdbe9471 | Peak packet rate | Result |
|---|---|---|
| `carrier-rebinding` | 1.42 | Passed. 409 messages for phones that had not yet sent were lost, as P2 allows |
| `carrier-outage` | 1.71 | None of 115,438 lost, but one duplicate, one message of 5.6 s, and 189 admission checks without a verdict. There is no earlier run to compare |

The other variants did not run at full size.

## Audits

The whole slow `network_audit` ran before the last changes. 37 cases passed, and so did the one that is expected to fail, two isolated proxies. One was invalid, because the harness lagged by 0.25 s.
Four crashed, because their library was rebuilt under them. Repeated at d12be125, three of those passed, and **`kill-two-of-3` failed:**

- One phone lost calls for over 15 s. The surviving proxy still had its address from the handshake, but was a spare in its plan. Each acknowledgement from there ended the search, so no
  keepalive opened that route, and every message tried both dead proxies first. Now a spare route that replies while none works is opened. A unit test reproduces it; the audit was not repeated.
- Another phone had its third route 164 s after the proxies returned, instead of 150. The cause is not traced.

Two of `test_mixed_releases.py` ran and passed, so the second route after 44 s was not reproduced. Its likely cause is gone: the retry after a lost
answer needed six spare tokens.

A full fragment has grown to the size of an MTU probe, so the audit took it for one. It now tells them apart by their traffic class. With proxies of 0.4.0, which have none, it no longer counts probes.

## Loosened checks

| Check | Verdict |
|---|---|
| `sip-burst` and `long-surge` as expected failures | Still needed: 5 of 10,000 seeds (17 before), four of them with one route on TCP; and 3 of 120 before the simulator's fix above. No phone handshook |
| A handshake within 5, then 6 minutes | Tightened to 160 s. The goal of 90 s remains an expected failure |
| Three routes within 2, then 10 s of a silence's end | Follows from the 4 s allowance for queues, which delays the second attempt by 8 s. Kept |
| The search among 12 addresses | Restored for power losses. After crashes, the bound fell from 35 messages to 2, and 0 remains an expected failure |
| TCP fallback after an outage; an idle phone after a long outage; the last CLOSEs | Restored as required passes |
| A handshake after the loss of records | Tightened from 3 minutes to 105 s |
| `test_reconnection.py`, `unlisted_proxies` with 20 dead addresses, challenges with an empty budget | Unchanged expected failures: P8 does not allow those packets |
| The undetected loss of two proxies adds no datagram | **Now holds only without `capacity`.** With it, the bound is four more, once |

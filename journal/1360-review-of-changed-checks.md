# 1360: Review of the checks that changed since d29c8cd

This review is model-made, by a model that wrote none of the changes. It covers d29c8cd to 181288d1, by reading: nothing was built, run or fixed.
As in [1180](1180-review-of-changed-checks.md), an exemption that the design does not state is a miss.

| Check | Verdict | Why |
|---|---|---|
| P5: pushed INVITEs | **Miss** | P5 was fixed. "Not sent" can now be false if the core marks the call. No known issue says so |
| P2: phones with two routes | **Miss** | Detection alone may take two intervals; the design allows one plus 5 s for the repair. Its condition is capacity for the route, not for replies |
| Simulator, P8: restarts | **Miss** | P8 bounds a phone. A restart erases its count but keeps its allowances, and a resumption adds 16. `sigedge-load` resets at a resumption too. Keep the count |
| Simulator, P8: clones | **Miss** | Each control packet of a clone earns its own allowance, so a clone cannot fail. Each sequence floor above the phone's numbers earns 16. Count clones separately |
| Simulator, P8: three challenges | **Miss** | Every validation earns three unprompted challenges, without expiry or a second flow. P8 lists none, and the known issues call three a bug |
| `network-outage-six-proxies` | **Miss** | A required pass became an expected failure, for one P6 violation only. It lost messages at d29c8cd ([1220](1220-overload-of-a-proxy.md)). `network-outage` is now required |
| `gateway-burst`, `carrier-outage` | **Miss** | Existing scenarios, newly listed as expected failures that accept any violation, even of P3 or P4. Add prefixes |
| `proxy-overload`, `proxy-large-messages`, zone loss after a gateway's crash | **Miss** | New expected failures, limited to named violations. Goodput can be 80%; the goal is 85% |
| `UndetectedLossOfTwoProxies…` | **Loosened** | 64 datagrams instead of 60, unless the proxies lack capacity. That is within P8's 80, but a fault now adds work |
| P6: "drops" became "refused" | **Loosened** | The 1.5 s exception went, but the sentence no longer limits silent drops. The successor of `SlowWorkerDiscardsOldKeepalivesButNoMessage` does not assert that messages survive |
| Mutations | **Broken** | Four of 23 patches do not apply, even with the options of `tests/mutations/check`: `no-control-budget`, `no-second-route`, `no-third-route`, `two-routes`. They test the checks of P8 and P2 |
| Simulator: second route's timer | Follows from the design | P2 requires capacity, and this applies only during congestion. The proxy's own admission decides, so a needless refusal passes |
| Simulator: refused admission checks | Follows from the design | P6 refuses, as real proxies do. But `forget_capacity()` resets the controller after congestion, so its recovery, which takes minutes, is not checked there |
| Listener ledger | New, with gaps | It can fail on P4, P5 and P6. A listener's fault excuses closes for 40 s, and any overloaded gateway exempts every request. No minimum of requests must be covered, and only one of five scenarios sets `max_failed` |
| An uplink timeout counts as "told" | As strict | It records 10 s instead of 12; every bound is at most 500 ms. It never counts as "not sent". Reports' "rejected" now includes timeouts |
| Audit: MTU probes by class | As strict | Full fragments now have a probe's size. It trusts the client's label, so a mislabelled probe would escape |
| `test_trunk_loss`; the promise audit's trunk loss | As strict | Workers share one connection, so all of it is cut. The outcomes asserted are unchanged |
| `LowSharesOfFullProxies…` | Follows from the design | Full proxies keep the old assertions. Others must now give three routes |
| Diversion of refused requests | Deleted with its mechanism | It delivered duplicates ([1242](1242-retransmissions-visit-the-gateways.md)). `slow_gateway` has new tests of single delivery |
| Nonces by client epoch | As strict | Keys must still differ |
| Gateway surge, client search, CLOSE budget, three listener cases | Stricter | Shorter bounds, or expected failures became required passes |

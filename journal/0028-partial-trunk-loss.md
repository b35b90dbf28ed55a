# A proxy that reaches only some workers of a gateway

**Problem.** An endpoint has one fixed worker in each gateway, because workers suppress duplicates separately (0067). With one gateway, a proxy
without that worker's trunk dropped the endpoint's fragments, but still answered its keepalives. The phone kept that proxy as its first
route, and every message cost a timeout. In `tests/integration/proxy/test_trunks.py` it had not left after 60 s.

| Option | Verdict |
|---|---|
| Use a sibling worker | Rejected: it does not know what was delivered, which breaks I8 |
| The sibling forwards to the endpoint's worker | Not built: it adds a queue between threads in both directions, and does not help if that worker has stalled |
| The proxy is unavailable to all phones | Rejected: one stalled worker would interrupt every phone on every proxy |
| **UNAVAILABLE only to endpoints without a trunk** | Chosen. The choice of a trunk is unchanged, so no new duplicate is possible |

The phone moves at its next keepalive or fragment, and opens its third route as a standby. While some gateway has all its trunks, the check
is one cached flag, so keepalives need no hash.

**Limits.** If no proxy reaches the worker, its phones report that they are interrupted; only a second gateway helps them. A downlink message
leaves from whichever worker received it, and needs that worker's trunk to one of the phone's two proxies. The simulator's gateways have one
worker, so its 3,000 passing seeds show only that nothing else changed.

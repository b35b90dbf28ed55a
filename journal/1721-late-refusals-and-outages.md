# 1721: Late refusals, and the end of an outage

## Late refusals

**Problem** ([1220](1220-overload-of-a-proxy.md)). In `small/proxy-overload`, over 1% of the senders learned of a failure after 1 to 4 s, although the loop in virtual time had none in its steady state.

Every late second had datagrams that the kernel or the worker had dropped without a refusal. A real worker's speed varies, so its level falls in steps, and phones follow a round trip later. The budget for refusals saved only 250 ms of its rate,
and a stall of 100 ms, which a CPU quota causes, counted as a backlog and closed the filter.

| Refusals per 100 served; saved for; backlog from | Windows of four with a p99 over 500 ms | In virtual time, goodput with 30,000 phones at ten times the capacity |
|---|---|---|
| 8; 0.25 s; 100 ms | 3 and 3 | 0.94 |
| 8; 2.5 s; 100 ms | Not run | 0.94 |
| 12; 1.7 s; 250 ms | 1 | |
| 12; 2.5 s; 100 ms | Not run | 0.91 |
| **12; 3.3 s; 250 ms** | See [1722](1722-overload-scenarios.md) | |
| 16; 2.5 s; 100 ms | Not run | 0.88 |

The three values were changed together. None of them shortens the first seconds of an overload, in which admitted requests wait for the burst allowance, or helps phones that rarely hear from the proxy: 33 to 34% of their failures stay late.

## The end of an outage

**Problem.** `network-outage` and its `-10x-messages` variant failed. Their links are 85% full, so 15% of the capacity must carry the whole recovery.

Histories showed three wastes. An idle phone's third attempt came 0.4 s before its round, so a reply refreshed every route twice. An admission check left together with the round's keepalive, whose reply would have made it needless.
And a phone that had moved to TCP stayed there although a late UDP reply, or the proxy's refusal of the connection, showed that UDP worked.

| Change, each added to the previous; single runs | `network-outage` | `-10x-messages` | `-six-proxies` |
|---|---|---|---|
| None | 3 checks without a verdict | p99 of 1.8 and 2.6 s | 6 checks without a verdict |
| Those three, and discoveries use a known route's epoch | Passed | p99 of 2.0 s | Not finished |
| The third route's refresh is skipped | Passed | Passed | 20 second routes late |
| It is left to a repair | 2 second routes late | Passed | 4 second routes late |
| **It is skipped after the plan, if that reports no capacity** | Passed | Passed | Passed |

The two failed versions chose the route before the plan had arrived, and that plan then closed the one that had been refreshed.

# Control datagrams stayed 12% high after a long surge

**Found by** seed 139 of the strict check `long-surge`, 60 to 90 s after a surge of 17 s.

**Cause.** About 70 of 527 phones had moved to their third route and emptied their budgets. Two rounds later, each could pay for its return, which is necessary. Two parts of its cost were not:

| Datagrams | Fix, in C++ and Python |
|---|---|
| The unused route's NAT mapping had expired. Its challenge made the phone validate both working routes, and probe the MTU. | While the routes in use answer, an unused route's challenge concerns only that route. |
| A CLOSE to the third route needed a budget of only 3, like the repair of a failed route. | It needs 5. |

The first fix alone gave 110%, which still failed, and both give 108%. With the first, the other 359 seeds had at most 106%.

**Cost.** A C++ phone with a budget of 3 or 4 omits that CLOSE, so the proxy keeps the flow until its idle timeout.

**Tests,** seen to fail first: the seed, `ExpiredMappingOfAnUnusedRouteCausesNoValidationOfTheOthers` and its equivalent in Python. Only the seed tests the CLOSE.

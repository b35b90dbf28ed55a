# A phone that noticed a failure first got no new list

**Found by** simulator seed 9120605 (0826).

**Cause.** One listed proxy was isolated from phones, and a second fell silent. After three timeouts, the phone reported no other route. When the cluster noticed the failure,
it alerted only the phones that still reported that proxy, so this one had one route until its next round.

**Fix,** in C++ and Python. Without a replacement, a phone keeps reporting a route that has failed by timeouts, until a list omits it.

**Failed attempt.** It at first kept reporting a route that an alert had named, too. That report is the alert's confirmation: `NoticesAnAddressChangeWhileProbingADeadProxy` failed.

**Tests,** seen to fail first: the seed, `ReportsAFailedRouteUntilAListReplacesIt` and its equivalent in Python.

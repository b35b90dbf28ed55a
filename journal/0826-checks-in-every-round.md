# Checks in every round prolonged a mass outage

**Found by** a tester (a model). With nine proxies at 85% and an outage of 150 s, our fix for seed 7022130 (0820) lost 0, 310, 459 and 249 messages in four runs,
against 0, 9, 1 and 0 before. Our own runs of that length had three proxies, for which the fix changed almost nothing.

**Cause.** Until every address had failed, each idle phone made an admission check in every round. Entry 0401 had shown what those cost.

**Fix.** We undid it, because it harmed more phones than it helped. `IdlePhoneWithoutARecordNeedsOneIntervalForEachSilentAddress` and the seed are expected failures.

**Two more seeds stayed open.** Entries 0922 and 0923 later fixed them, and 7022130.

- 9020077 no longer repeats an address, but still checks two dead ones first. It reaches TCP 88 s after the last fault, which is too late for the last request before the limit.
- In 9120605, a phone notices a crash before the cluster does. Its next route is isolated from phones, and one keepalive there is its last attempt within the bound.

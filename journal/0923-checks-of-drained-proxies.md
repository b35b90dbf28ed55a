# Admission checks went to drained proxies first

**Found by** simulator seeds 7022130 and 9020077 (0820, 0826).

**Cause.** In both, an idle phone checked proxies that had told it of their drain, before the one that was still listed. Each timeout delayed the next check by up to two rounds.

**Fix,** in C++. An unlisted, unavailable route's address comes last. Unlike the fix that 0826 undid, this adds no check.

**Tests,** seen to fail first: the seeds, and `AdmissionChecksTryDrainedProxiesLast`.

**Open.** Addresses that died without a notice still cost that delay: `IdlePhoneWithoutARecordNeedsOneIntervalForEachSilentAddress`. The Python client keeps its order.

Seed 9076609 passed at 006aafc, and now shows that delay. Its phone checks the same three dead addresses in the same order. But the changes to another phone's datagrams have shifted the
random numbers, so one pause is a round longer, and it recovers over 240 s after the last fault instead of 222 s. It is an expected failure.

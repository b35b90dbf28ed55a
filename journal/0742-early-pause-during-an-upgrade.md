# During an upgrade, one store's pause set cluster time back

**Found by** a tester (a model), on real processes with correct clocks. Two upgraded stores started, and then proxies that send no origin. One store was paused for 78 s, 2 s later.
Cluster time stayed 70 s behind, and 66 and 36 of 168 requests were lost.

**Cause.** 0732 lets such a proxy replace only a time that it never had. Its first status request has no time, so the store learned that they agreed only from the second, 10 s later.
That one waited in the socket, and looked like an older time.

**Fix.** A proxy that asks without a time takes its time from the replies. A store that answers with a provisional time now counts that as agreement. A store that has no time yet does not.
The tester proposed ignoring samples after a gap in the store's ticks, which needs a threshold and misses a frozen sender.

**Cost.** Such a proxy may take a running store's time instead, and then no longer passes it to a restarted store that answered it. The running store does so when they connect.

**Tests.** `ProvisionalTimeTest.LateFirstTimeFromAnEarlierReleaseIsIgnored`, which was 70 s behind without the fix, and `EarlierReleaseOverridesAStoreThatHadNoTimeToGiveIt`.
The tester's script lost 0 of 168 requests in both of two runs, and 600 seeds of the randomized test pass.

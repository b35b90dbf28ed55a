# A running store followed two stores' provisional time

**Found by** a tester (a model) that tried to break the fix of 0601. Two of three stores restarted 7 h ahead during a short cut, and reached the
third 45 s before the proxies. In 4 of 7 cuts every record was deleted, and `status` exited 0.

**Cause.** A race. The restarted stores gave up their provisional time only when *their* requests got a reply. If the running store's request was answered
first, it saw a majority, followed it, and so lost the only right time. The unit test healed both directions at once.

**Fix.** A store's status request already had its time, which the receiver discarded so that no store votes twice. It still gives no vote, but now replaces a
provisional time before the reply is made, as a proxy's does. A running store thus never sees the wrong time.

The tester proposed a flag in the reply, which would have changed the format. A delay before following a majority would fail if only one direction heals.

**Cost.** None. A restarted store of 0.3.0 has no provisional time, so this protects a cluster only once it is upgraded.

**Test.** `ThreeStoreTimeTest.RunningStoreThatReconnectsFirstDoesNotFollowAProvisionalTime`, which was 7 h off without the fix.

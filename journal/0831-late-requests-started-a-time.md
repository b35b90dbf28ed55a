# Requests that had waited in a socket started cluster time

**Found by** a tester (a model), on real processes with correct clocks. A store was paused for 70 s while it waited for a time. Meanwhile the proxies restarted, and a second store started.
Cluster time stayed 69 s behind, and 67 of 298 messages were lost. With a time over an hour old, which is never provisional, a pause of 8 s sufficed without a restart of the proxies.

**Cause.** The store read the old proxies' requests after its pause, and took them for the time of running proxies. [0732](0732-age-of-cluster-time.md) protects only a time that the sender
had shared. A unit test showed a second path: the same samples replaced a new time that the store adopted from its peers.

**Fix.** On a store without a time, a proxy's time that differs from the wall clock counts only once that proxy has sent it again, at least 400 ms later.
A running proxy does so every 500 ms, while requests that waited arrive together. Detecting the store's own pause was rejected, because it misses a delay in the network.

**Wrong first version.** It doubted only times behind the wall clock, and so missed a store whose clock is further behind (`StartingStoreWithASlowClockIgnoresLateRequests`).

**Cost.** Stores whose wall clocks differ from the proxies' time start 0.5 s later, and at most 1.5 s.

**Limit.** A store that already has a provisional time still yields to a single request, because it must do so before its reply. That request can be late only if the store pauses just as
it first meets an older time. The error lasts only if every node with that time then ends. This was reasoned, not reproduced.

**Test.** `ProvisionalTimeTest.StartingStoreIgnoresLateRequestsOfProxiesThatHaveEnded`, which was 69 s behind on both paths without the fix.

# A short idle timeout let live flows evict each other

**Found by** reading, in 0092. With `flow.idle_timeout_s = 45`, an endpoint's older flow took the downlink from the newest one 15 s after that one's keepalive.

**Cause.** "Has missed a keepalive" was computed as a third of the idle timeout, which is an interval only for the default.

**Fix.** It is at least a third of the default timeout for the configured interval. Refusing such settings would have broken valid files.

**Cost.** None. **Test.** `WorkerTest.ShortIdleTimeoutLetsNoOlderFlowEvictALiveOne`, seen to fail first.

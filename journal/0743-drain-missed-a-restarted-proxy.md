# `drain` missed a proxy that crashed and restarted

Found by a tester (a model) who killed a proxy just before `sigedge drain`, and restarted it 2 s later. In 2 of 2 runs the command waited for its whole timeout
(300 s by default) and failed with "is still registered", while the proxy stayed ready. Repeating the command took 0.2 s.

**Cause.** The crashed process is registered until its lease expires, and a drain request names that lease. The new process has another one, and `drain_node()` wrote
its request only once.

In 1 of 14 runs of the test, the error was instead "is running, but is not registered in etcd": once the command had found no registration, it never looked for a new one.

**Fix.** The command waits until the node has either stopped or registered with another lease. It then claims the node and writes the request again, until its timeout.

**Cost.** A process that is restarted before the command notices its exit is drained again.

**Test.** `test_drain_succeeds_if_a_crashed_proxy_restarts_after_the_request`.

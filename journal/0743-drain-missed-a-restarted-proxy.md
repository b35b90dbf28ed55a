# `drain` misses a proxy that crashes and restarts (open)

Found by a tester (a model) who killed a proxy just before `sigedge drain`, and restarted it 2 s later. In 2 of 2 runs the command waited for its whole timeout
(300 s by default) and failed with "is still registered", while the proxy stayed ready. Repeating the command took 0.2 s.

**Cause.** The crashed process is registered until its lease expires, and a drain request names that lease. The new process has another one, and `drain_node()` writes
its request only once.

**Not fixed,** for lack of time. The command should claim the node and write the request again when the lease changes.

Test, an expected failure: `test_drain_succeeds_if_a_crashed_proxy_restarts_after_the_request`.
In 1 of its 14 runs, the error was instead "is running, but is not registered in etcd". The command probably read etcd between the two valid registrations; we did not
trace it. The test accepts either error, if the proxy is then ready and the cluster healthy.

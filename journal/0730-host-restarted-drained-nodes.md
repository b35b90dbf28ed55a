# `cluster up --host` started drained nodes again

Found by reading (journal 0545), and then shown by a tester (a model). After `drain`, the host's next start ran the node again. After the drain of its etcd
member, the host started nothing: that member exited, and the supervisor stopped the rest.

**Cause.** `drain` changes the administrator's plan, and the host has its own copy. The supervisor could not tell a drain from SIGTERM: both end with status 0.

**Fix.** A node that accepts a drain request writes `drained` into its state directory. The supervisor turns that into a spare in its own plan, when the node exits or
else at its next start. From there on, `add` and `export` work as for any spare. At a restart, the exit of one of several etcd members is a warning.

`add` of a spare in an export read the configuration of the role's other nodes, which an export lacks. It now leaves that to the administrator's `add`.

**Rejected.**

- Comparing activation counts. The administrator's and the host's `add` each increment their own.
- A signed record of drained nodes, which a starting node obeys. `add --no-wait` would need the cluster, and released nodes leave such a record out of their digests.

**Open.** A node that was stopped when it was drained gets no request, so its host still needs an export. `status` reports the registered spare.
No fix is complete: a host that was off during the drain has the same files as without it, and must start its nodes even if nothing else answers (journal 0545).
A signed record could stop the node later, once etcd answers. That was not built: `add --no-wait` could not withdraw it, so it could also stop an active node, which is worse than running a spare.

**Cost.** A restarted host whose etcd member fails for another reason reports "ready" with a warning.

**Tests.** `test_host_does_not_restart_a_drained_node`, and the tests of hosts in `test_node_restarts.py`, one of which is an expected failure.

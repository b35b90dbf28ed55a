# SIGHUP ended `cluster up` and killed its nodes

Found by a tester (a model). SIGHUP reloads a node, and `cluster up` is the same program, so a signal sent by name reaches it too.

**Cause.** It kept the default action, and its children get SIGKILL when it ends.

**Fix.** It prints where the nodes' PIDs are, and continues. If it has lost its controlling terminal, it stops the cluster as on SIGTERM. Under `nohup` it does neither.

**Rejected.** Forwarding the signal, which would end a child that has not yet installed its handler.

**Cost.** A script that stopped `cluster up` with SIGHUP must send SIGTERM.

**Tests.** `test_sighup_leaves_the_cluster_running` and `test_closing_the_terminal_stops_the_cluster`.

**Regression.** A tester (a model) followed the new advice, and signalled every listed PID. That ended each etcd member, which has no handler. `cluster up` now starts etcd with SIGHUP ignored, and the first test signals every node.

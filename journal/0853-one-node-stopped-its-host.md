# `cluster up` stopped a whole host because of one node

Found by a tester (a model). A host restarted while its proxy could not become ready: etcd and one zone were down, or the proxy was excluded. After
120 s the command exited, and killed the host's serving store and etcd member. One node's exit had the same effect, and so had hosts that started 120 s apart.

**Cause.** The start was all or nothing, which suits only a new local cluster.

**Fix.** At a restart, or when a host's first start times out, the command warns, starts the remaining nodes and supervises them. It keeps trying to publish the map, and
reports "ready" once every node is. It exits if all nodes have exited before that.

**Cost.** In those cases a script gets no exit status. It must wait for the "ready" line or for `sigedge status`, with its own timeout.

**Tests.** The first two in `test_host_supervisor.py`.

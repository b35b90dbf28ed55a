# `cluster up --host` started nothing while etcd was down

Found by a tester (a model): a host that restarted during an etcd outage had no listening port, and the
command exited at its timeout. The systemd units had no such fault.

The supervisor starts the roles in stages, to spare a new cluster its retry backoffs, and the first stages
wait for etcd. A host whose nodes have saved state now starts them all at once, and repeats `cluster init`
while it waits for them. If they are ready and etcd is not after 10 s, it warns and keeps them running.
The 10 s keep "is ready" true of etcd in an ordinary restart, where scripts run `status` next.

Cost: a restart of a whole local cluster includes the nodes' retry backoffs.

Journal 0730 has a related fault: such a host started drained nodes again.

Test: `test_host_restarts_its_nodes_while_etcd_is_down`.

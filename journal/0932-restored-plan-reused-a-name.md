# `add` from a restored plan reused a running node's name

Found by a tester (a model). `add` wrote a certificate and a configuration for a second process with the name of a running proxy, gateway or store.

**Cause.** A new node's index is the count of its role in the plan. Only a store was compared with the cluster, and only after its process had started ([0616](0616-plan-from-a-backup.md)).

**Fix.** Before it writes a file, `add` refuses a name that is registered in etcd with another admin address. The same address is accepted, so repeating the lost commands repairs the plan.

**Limit.** Nothing is checked while etcd or that node is down, because a node can be planned for a stopped cluster. `sigedge_name_conflicts_total` reports two such proxies, but `status` does not.

**Cost.** `add` of a new node waits a few seconds for a silent etcd, if the plan has ever been initialized.

**Test.** `test_restored_plan_does_not_reuse_the_name_of_a_running_node`.

# A node exited because one etcd name did not resolve

Found by a tester (a model), who restarted a store with a working address and an unknown name in
`control.endpoints`. Some DNS services remove the name of a host that is down, so one dead member could keep every
node from restarting.

Names were resolved once, as part of validating the file. Skipping the name would have been enough for the
tester's script, but the node would never have used that member. A node that has names now resolves them every 5 s
on a thread of its own, and a name that fails keeps its last addresses.

A file in which no entry resolves is still an error, as for `core.address`, so that `--check` finds a
mistyped name. Cost: a mistyped name beside a valid entry is only a warning.

Test: `test_node_starts_without_one_etcd_name_and_uses_it_later`.

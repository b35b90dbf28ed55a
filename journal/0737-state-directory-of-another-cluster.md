# A proxy used the saved map of an earlier cluster

Found by a tester (a model), who replaced a trial cluster with a new plan on the same hosts and emptied only the store and etcd directories. Proxies restored the old, higher map
version and ignored the new one, and refused 20 and 24 of 40 handshakes.

A saved map is trusted without its signature, which a rotation of the authority invalidates. The directory is now labelled with `admin_public_key`, and a node with another key exits
and says so, as a store does on a foreign disk. Emptying the directory automatically was rejected: a mistyped key would delete the node's revocations.

Cost: a new plan needs empty state directories. One that release 0.3.0 or earlier left has no label, and is accepted.

Test: `test_node_refuses_the_state_directory_of_another_cluster`.

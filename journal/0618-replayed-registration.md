# A drained node's registration can be replayed (open)

Found by a tester (a model), who wrote a drained proxy's earlier value to etcd with a store's key. Grants listed the
dead address, and `flow revoke` could not be confirmed. A sequence number protects only a running node, which overwrites a replay.

These were considered, and none was built:

| Option | Problem |
|---|---|
| Reject sequence numbers below that of the exit record | A node that restarts with an earlier clock is ignored for ever, as in journal 0612. |
| Reject the exact values that preceded the exit | When two processes share a name and one is stopped, the other is ignored for ever. A watcher also forgets them when it restarts. |
| Sign the lease ID | Any etcd client can create a lease with a chosen ID. |
| Have the administrator sign which nodes are drained | It would work. It is a new kind of record, which released nodes leave out of their digest, and `add --no-wait` would need the cluster. |

`status` reports a spare that is registered. Deleting the key and excluding the writer ends it.

`test_replayed_registration_of_a_drained_proxy_is_ignored` shows it, as an expected failure.

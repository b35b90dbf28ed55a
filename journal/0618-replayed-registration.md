# A drained node's registration could be replayed

Found by a tester (a model), who wrote a drained proxy's earlier value to etcd with a store's key. Grants listed the
dead address, and `flow revoke` could not be confirmed. A sequence number protects only a running node, which overwrites a replay.

These were rejected:

| Option | Problem |
|---|---|
| Reject sequence numbers below that of the exit record | A node that restarts with an earlier clock is ignored for ever, as in journal 0612. |
| Reject the exact values that preceded the exit | When two processes share a name and one is stopped, the other is ignored for ever. A watcher also forgets them when it restarts. |
| Sign the lease ID | Any etcd client can create a lease with a chosen ID. |
| Have the administrator sign which nodes are drained | It would work. It is a new kind of record, which released nodes leave out of their digest, and `add --no-wait` would need the cluster. |

## Fix

No etcd client can choose a key's create revision and version, and together they identify one write. A node now signs the pair that its write will get. Nodes and commands
ignore a registration that is stored with another. This needs no clock and no memory, and covers a crash as well as a drain.

Each write returns the stored entry. If the prediction was wrong, as it is at every start, the node signs and writes again. Earlier releases skip the new members, and accept both writes.
An exit marker is bound only to the create revision, because it gets one attempt.

**Failed attempt.** The first version signed only the create revision. The test still failed: it overwrites the exit marker before the lease expires, so the key is the same.

**Cost.** One more etcd write at each start and after each lease expiry.

**Limits.** Registrations that release 0.3.0 or earlier signed lack the pair. The holder of a node's key can renew a crashed node's lease
(expected failure: `test_node_key_does_not_keep_a_crashed_proxy_registered`), which replays nothing, or
aim for an old pair during a rebuild of etcd. That holder can also make etcd unusable, and the remedy is the same: `exclude`.

**Test.** `test_replayed_registration_of_a_drained_proxy_is_ignored`.

## Why the renewed lease stays open

Nodes could sign their registration again at each renewal, and watchers could drop one that stops changing. But the key's holder can instead make etcd unusable, and nodes must
keep their last view while it is. With etcd stopped, a crashed proxy was still in the view after 70 s. No rule about etcd's values therefore takes this ability away, and none was built.

Failure detection does not use the lease. While a store's key renewed it, a surviving proxy counted the crashed one in `sigedge_lost_proxies` at the first sample, about 1 s later,
and 10 of 10 new agents had two answering routes.

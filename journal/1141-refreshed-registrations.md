# A lease alone no longer keeps a node registered

**Problem.** etcd lets any client renew any lease, so a stolen key kept a crashed node registered. Route lists do not depend on that, but `status` did, and `flow revoke` could never be confirmed.
[0618](0618-replayed-registration.md) left it open because the same key can make etcd unusable. That is now reported by every node ([1140](1140-etcd-that-cannot-serve.md)), whereas a renewed lease was silent.

| Option | Verdict |
|---|---|
| Sign the registration at each renewal | N squared over 3.3 watch events a second: 300,000 at 1,000 proxies. |
| A signed heartbeat under a key that nobody watches | Somebody must still read it, and an hour of revisions takes about 1 MB a node. |
| Delete the registration of a proxy that the gateways report lost | Cheapest, but covers only proxies, and couples the workers to etcd. |
| **Sign it every max(2 TTL, N seconds), and let watchers delete one that is twice as old** | Chosen. A watcher verifies at most about one record a second for each role, and etcd sends N events a second. |

A deletion is an ordinary expiry, so views, commands and nodes of 0.4.0 need no new rule, and a wrong one is repaired within the grace period. The interval is in the signed record; one without it is never deleted.
The auditor forgets its deadlines while etcd is down. The refresh replaces the blind rewrite at every tenth renewal. A view is published only if a member has changed, not its record.

**Result.** The crashed proxy leaves after 45 s instead of never. Among 1,000 proxies it would take up to 33 minutes.

## Reconnections

`verify_history` asked for the prefix with `min_mod_revision`. That returns one entry, but etcd loads every value to filter them. It now counts the keys, which needs only the index, and reads the newest.

| Keys of 1.2 kB | Filtered range | Count and one key |
|---|---|---|
| 3,000 | 12.3 ms | 2.7 ms |
| 30,000 | 123 ms | 5.3 ms |

These are medians of 21 requests to one member of etcd 3.4.23. By reading, there was a second cause: after an hour without a change, the mirror's revision was compacted, and every reconnection listed the whole prefix.
The refreshes keep it recent, so etcd's progress notifications, my first plan, were not needed.

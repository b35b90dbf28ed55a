# A plan from a backup undid later changes

Found by a tester (a model), who restored plans that preceded an exclusion, a key rotation and `add store`.

| Symptom | Cause | Fix |
|---|---|---|
| `cert renew` and `export` gave an excluded node a new key, and the next `exclude` dropped it from etcd's list | They read only `plan.json`. | They also read the records, which `cluster init` updates. Journal 0504 has the list. |
| `key add` made a second key 2, and 20 of 20 flows became unusable | A reload accepted any valid ring. | It rejects another secret for a loaded ID, and a ring that precedes the active key. |
| `add store` gave a running store's partitions to a new, empty one | A known name with another address counts as an address change. | That is refused for a store that the plan is adding. |

Journal 0731 extends the check of the ring to a node that restarts. Nothing can recover a key that only the
lost plan had, so the manual now says when to back up and how to restore.

Cost: replacing a ring with an unrelated one takes a restart.

Test: `test_stale_control_state.py`.

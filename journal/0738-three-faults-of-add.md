# Three faults of `add`

Found by a tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| After a full disk or SIGINT, every `add` of that role failed with "File exists". | The node's files are written before `plan.json`, and were never replaced. | Those of a node that the plan lacks are replaced. The old certificate is recorded for `exclude`. |
| `add store --host edge1` chose zone 0 for a host of zone 1, whose failure then left 32 of 64 partitions without a quorum. | The zone followed the node's index. | It follows a planned host whose nodes are all in its zone. |
| Without `node-ca.key`, no node could be added. | `add` always issued a certificate. | It uses the supplied one, if that has the node's name. |

Cost: `add --host` without `--zone` can choose another zone than before.

Tests: `test_plan_changes.py`.

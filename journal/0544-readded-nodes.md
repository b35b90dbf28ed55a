# `add` treated a drained or half-added node differently from a new one

Found by a tester (a model), who followed the runbook. In each case the command exited 0.

| Symptom | Cause | Fix |
|---|---|---|
| 6 of 12 phones got 403 after a gateway was drained and added | Only the creation of a node wrote to `dispatcher.list`. | Every `add` appends the lines that are missing. |
| A proxy advertised its host's previous public address | The setting was inserted, never replaced. | `--host` with a public address sets it for the node and the host's spares. |
| Repeating an interrupted `add store` added a second one | Only etcd members were marked as joining. | Every node is, until `add` has seen it ready. |
| `probe` failed once the first proxies were replaced | `agent.toml` was written once. | Every change of the plan updates its proxies, unless the operator has entered others. |

The mark alone would have made two concurrent `add proxy` commands add one node and both succeed. A command
therefore locks its node's certificate file while it runs.

A drained node can also have an old value of a setting that its role has changed since. The plan cannot tell that
from a deliberate edit of that node, so `add` keeps the value and now names the key.

Cost: two `add store --no-wait` commands for one host prepare one store. Name the second one.

Test: `test_plan_changes.py`.

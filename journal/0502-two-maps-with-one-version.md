# Two partition maps with one version

**Found by** two testers (models), on real processes.

- After `exclude store:0` and the documented rebuild of etcd, 3 to 9 of 60 granted flows were "absent", in 5 of 5 runs.
- After the loss of every store's and etcd's disk, restarted proxies refused 35 to 60% of handshakes for as long as they were watched.

`status` exited 0 in both cases.

## Cause

Maps were compared by version alone, and commands took etcd for the authority on them.

`cluster init` computed version 1 from the plan's current stores whenever etcd had no map. Journal 0350 called that map "only a way to the stores, which have a later one".
That is false for stores that still have version 1, and for proxies whose later map no store has. Stores kept their own version 1, and adopted the version 2 that
`exclude` derived from the other. Partitions changed owners without a move, and three new owners synced with each other and became complete while empty.

The same mistake was in two more places, both leads of the testers and both now reproduced by tests:

- An edited store address, or a pending `add` in a cluster without a signed store list, gave a second version 1 too.
- `drain store` just after an etcd restore did not find the store in the old map, and exited 0 without moving anything.

A third tester found that a `drain` just after the restore of a snapshot from the middle of a rebalance forked the map for good. Its script passes with this fix.

## Fix

The stores are the authority, because their disks hold the records that the map placed.

| Where | Rule |
|---|---|
| `cluster init` | Asks the stores. If one has a map, it waits for the write-back. It computes version 1 only if the plan's stores never changed and a majority answers "no map". Otherwise all must answer so, and the new map gets a version above any that a proxy can have saved. |
| Every edit | Asks the stores first, and waits until etcd has their newest map. |
| Stores | Refuse a map that conflicts with their own, and count a peer that has one as unreachable. |
| etcd watchers | Refuse another map of the same version, and write their own back. |
| `status` | Compares each store's map with etcd's. |
| Repair | `cluster init`, or any edit, renumbers the map of a majority of the stores above all others. |

No format changed. Each partition already carries the version of its last change, so content shows a conflict between different versions too: a partition that the newer
map has not changed since the older version must be equal in both. A store gets its peer's map by naming an older version in its status request, which every release answers.

## Rejected

- **A cluster or lineage ID in the map.** Release 0.1.0 rejects a longer map.
- **Deciding by the plan's signed store list alone,** as one tester proposed. A cluster whose first map a store signed has no list.
- **Proxies refusing stores with a conflicting map.** A store answers "stored" and "absent" only for partitions that it owns under its own map, so a proxy with a wrong
  map loses availability and nothing else. Refusal would have turned a partial outage into a full one during an upgrade.
- **Choosing the map that most stores are compatible with.** An old common ancestor on a rolled-back disk is compatible with both branches and would win. Only maps
  without a successor are candidates.

## Cost

- `cluster init` needs running stores, and waits up to 30 s for them. `cluster up` starts the stores before it.
- `add` and `drain` of a store need one store to answer the administrator's machine. A silent store adds up to 3 s.
- If the plan's stores have changed and no store has a map, `cluster up --host` cannot publish one: the administrator runs `cluster init`.

## What remains

Content cannot show a conflict in a partition that the newer map has changed. A joining store that finishes a move while etcd is being restored and no peer can
tell it of a later map could still reuse a version. It would then be refused, and `status` would name it. That was reasoned, not reproduced.

## Tests

`tests/integration/store/test_partition_map.py` and `MapConflictTest`. Every case fails on release 0.3.0.

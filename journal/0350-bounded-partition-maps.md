# Bounded partition maps

## Problem

A node checked each map against its predecessor. Three paths had none, or no check: the first map from
etcd after a restart, the first map of a store with an empty disk, and every map that a proxy got in a
store's status reply. With one store's key, a readdressed map of version 2^64-1 stopped all handshakes,
and no later map could exist. At 701cdaf the map was still in etcd 20 s after a restart of all nodes.

## Options

| Option | Verdict |
|---|---|
| Check the first map against the saved one | Fixes the example, but not a new node or the status reply. Each accepted map may also add 1,000,000 to the version, so the administrator cannot know a version that supersedes whatever a proxy was sent. |
| Only the administrator signs maps | Moves would no longer continue after the command exits. |
| Freeze the map while no move is in progress | The strictest. But after `cluster init` on an empty etcd, proxies hold a balanced version 1 and must still follow the stores to the real map. |
| **A rule on the map and the signed store list alone** | Chosen. The stores must be the listed ones, and the version at most 10,000 above the list's. It needs no predecessor, so all three paths use one function. |

Only the last was built. `exclude` of a store writes the list's version plus 10,001, which is above
everything that any node can have accepted, so proxies no longer need a restart. Nodes of 0.2.0 accept
that step.

Journal 0180 rejected a rule on the map alone, because of an emptied etcd. Two changes remove that
objection: the plan keeps a copy of the list, and a map older than the list is accepted, since the real
one replaces it.

## Details

- Skipping versions breaks the compare-and-swap "the stored version is lower": it would undo a move
  that a store had just finished. The write therefore names its base version, and the command first
  asks the stores for their newest map, in case etcd was restored. Ordinary changes still add 1.
- A store must overwrite an invalid map of a higher version. Judging the stored value by its own list
  would be wrong, because that list can be a moment older than etcd's. It replaces only the exact value
  that its watch rejected, which came with the list of the same revision.
- A cluster whose first map a store signed has no list. The saved map, or else the first, stands in.

## What the end-to-end test found

The documented response to a stolen store was `add store`, then `drain --lost`. The first command hung
for the test's 120 s: a store that has started since it last heard the stolen one never becomes
complete, so no move finishes. `exclude` and `add store` now declare an excluded store lost as soon as
three others are active.

## What remains

A stolen store can still reassign partitions among the approved stores until it is excluded. A store
of 0.2.0 whose database has already adopted a forged version needs an empty disk.

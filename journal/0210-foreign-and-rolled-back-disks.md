# A store that starts on the wrong disk

Both faults have one root: a store trusted the partition map on its disk.

## Another cluster's disk (A7)

Maps were ordered by version alone, so a staging disk with version 6 replaced a production map with version 1
everywhere, etcd included.

| Where the cluster's identity comes from | Verdict |
|---|---|
| A field in the map | Release 0.1.0 rejects a longer map, so a rolling upgrade would stop at the first write. |
| A key in etcd, copied to disks | After etcd is lost, the first store to start defines the identity, and it may be the foreign one. |
| The node authority's fingerprint | Needs no configuration, but changes with a rotation, and operators often use one authority for staging and production. |
| `cluster_id` in the configuration, and a file in the data directory | **Chosen.** The operator's intent is in the configuration, and the check runs before RocksDB replays, and so modifies, the foreign log. |

The label is a file and not a RocksDB key, because 0.1.0 parses every unknown key as a digest and would abort after a
downgrade.

That alone would not have caught the reported case, whose staging disk was written by 0.1.0 and has no label. An unlabelled
disk is recognized by its map: it lists this store at this address, or has some store in common with etcd's map. The first rule
lets a store restart without etcd. The second covers a drained store that is added again, a changed address and a wildcard
listen address. What remains: two 0.1.0 clusters with the same store names *and* addresses cannot be told apart until their
plans are upgraded.

## A rolled-back disk (A8)

Journal 0051 left this gap open because closing it "would need etcd, or both peers, at every start", which "would break
starting with etcd or a store down". That misread its own condition. Either source is enough, so the wait occurs only when etcd
**and** a peer are down, and only writes have to wait: a record is self-authenticating, and "absent" already needed every peer.
A zone's loss leaves etcd a quorum, so it costs nothing there.

Why every peer is enough: a move finishes only after 2 of the 3 old replicas have the new map on disk. If this store forgot it,
another has it, unless two disks were lost. One peer is not enough, because it may be the one that missed the move.

A wrong first version kept one flag, "confirmed". A store can confirm an old map with its old peers, and then learn a newer but
still superseded one that gives it other peers. The evidence is now kept per peer.

The simulator's 100,000 seeds never produced the gap; it needs a whole move to finish inside three overlapping faults.
`RolledBackReplicaAcknowledgesNoWriteUnderSupersededMap` constructs it.

## Changed addresses (A14)

Nothing could change a store's address in the map. A store could correct its own entry, but then two processes with one name
would overwrite each other for ever. `status` now names the difference, and `sigedge add store:N` writes the plan's address.

# Four gaps that earlier entries left open

A model found them by reading this journal. Each now has a test, and the tests named first fail on release 0.3.0.

## A withheld datagram after a gateway's time steps back (0154)

A gateway rejects every deadline up to the latest that it has forgotten. After a step back it must lower that limit, or it would reject all new messages. A second copy that the
network withheld then passes a proxy that has kept its epoch, and reaches the core again.

**Fix.** The gateway's status says how long ago it stepped back (trunk extension 0x30). A proxy worker whose epoch is older takes a new one before it uses the trunk, so the
withheld datagram gets only a resync. A proxy's own step back or restart is not enough: it comes 20 s earlier, and the gateway forgets further messages meanwhile.

**Rejected.** Remembering a number for each sender, as phones do, is state for every idle phone. Keeping the limit for old epochs would block their routes for the length of the step.

**Cost.** One more resync for each phone after such a step. Proxies of earlier releases ignore the extension.

**Tests.** `test_proxy_takes_a_new_epoch_after_a_gateways_time_has_stepped_back` on real processes; `GatewayClockStepTest` replays the datagram at a worker.

## A move with one replica dead and one restarted (0051)

A move needed two complete replicas, and a restarted replica is not complete while a peer is dead. That asks for more than safety needs. If the joining store has all of the
departing store's records, no record has fewer copies after the move than before, whatever the others hold.

**Fix.** A move also finishes once it has copied the departing replica and one other, each after it had saved the new map. A status reports that only for complete
partitions, so there is a new request, tag 6. Earlier releases drop it, and moves from them follow the old rule.

**What cannot be fixed.** If the dead store is the departing one, the move still waits for it or for `drain --lost`. A record may have been acknowledged by that store and the
restarted one, whose disk may have been replaced by an old copy. No store can tell that history from the harmless one, and finishing would discard the only copy.

**Tests.** `MoveFinishesWithOneReplicaDeadAndTheDepartingOneRestarted` and `MoveDeniesNoRecordThatOnlyADeadReplicaHas`.

## The watchdog and a stalled worker (0120)

Only the main loop had to run for systemd's notification. It now also posts a task to each worker, and to a proxy's handshake thread, and notifies only if all have run
the previous one. Threads that wait for a disk or for DNS are left out: a restart does not help them, and would interrupt what the node still serves.

**Test.** `test_systemd.py`, for four kinds of thread.

## Disks of two 0.1.0 clusters with equal names and addresses (0210)

The other cluster's later map looks like a successor, and replaced this cluster's. But a move finishes only after two of its three replicas have saved it. If an unlabelled disk's map is
newer than etcd's, the store now asks its peers, and exits if two replicas of a partition never saw a move that the disk has finished.

That first fix took the peers' silence for consent, so peers that started later adopted the foreign map. A foreign map without a finished move passed too.

**Second fix.** The store needs evidence for its disk: etcd's map is as new, or a peer knows the map's stores and moves, or etcd and all peers have no map to lose. Until then it serves nothing.
Waiting alone would deadlock a 0.1.0 cluster that restarts without etcd, since none of its disks has a label. A waiting store therefore shows its map under an ALPN name that
only other waiting stores offer. Earlier releases cannot negotiate it, so they cannot adopt the map either.

**Rejected.** Having the peers refuse a map whose moves they never saw. One peer that missed a move and one that was rolled back look the same, and they must adopt it (0210).

**Cost.** Such a store starts 0.5 s later. It waits without limit if etcd lacks its map and no peer that knows the map runs.

Two disks of the same foreign cluster still confirm each other; see [0830](0830-two-foreign-disks.md).

**Tests.** `test_store_refuses_a_foreign_disk_with_equal_addresses`, `test_peers_that_start_later_refuse_the_map_of_a_foreign_disk` and
`test_unlabelled_stores_verify_each_other_without_etcd`.

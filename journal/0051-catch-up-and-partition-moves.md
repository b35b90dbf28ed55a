# Catch-up and partition moves

**Problem.** No acknowledged record may be lost or reported absent while replicas restart with old disks and partitions
move (I11, I12). Working through interleavings before writing code showed three gaps in the design as first written.

1. **A write in flight across a wipe.** A acknowledges, loses its disk, and syncs with B and C, which do not have the
   record yet. B's acknowledgement then completes the quorum, and A and C say "absent". Now a client counts no
   acknowledgement after 2 s, and a replica says "absent" only after syncs that started more than 2 s after it did
   (`RecordIsNotAbsentIfAcknowledgingStoreIsWipedDuringTheWrite`).
2. **Writing only to the new replicas during a move.** With c moving to d, a record on b and d is absent for a client
   that still has the old map and asks a and c, which also still have it. Writes and "absent" now need 2 of the old
   replicas and 2 of the new ones. The two that stay satisfy both, so any one failure is still tolerated. It also makes
   cancelling a move trivial, which removed a planned "change the target" state.
3. **A dead replica and a restarted one.** A move copies from 2 replicas that have synced with all peers. If c is dead
   and a restarts, a never qualifies, and the move waits for ever. That is correct, since c may have the only copy of a
   record. The operator ends the wait by declaring c lost.

**Who runs a move.**

| Option | Verdict |
|---|---|
| A coordinator in the `drain` command | The rebalance stops with the operator's terminal. |
| An elected coordinator among the stores | Needs an election and status polling. |
| None: the next moves are a pure function of the map, and a joining store that has copied its partitions writes the next version by compare-and-swap | **Chosen.** There is no state to resume: after a restart, the digests of what was copied already match. |

**A shortcut that was rejected.** Letting a new replica say "absent" as soon as its move has finished would avoid some
waits of kind 3. But it cannot tell that it was not rolled back from a later map, under which it acknowledged writes.

**A gap that remains.** A replica whose disk was rolled back forgets that it rejects an old map. If it, one other old
replica and a proxy have all missed a whole move, and none of them can reach etcd or any other store, the two accept
writes under the old map. Closing the gap would need etcd, or both peers, at every start. That would break starting
with etcd or a store down, which is far more common.

**Evidence.** `RandomFaultTest` adds and drains stores under kills, pauses, full disks, disk swaps and etcd outages, and
reads every acknowledged record after each step. Seeds 0 to 167 pass; the tests run the first 8.

# A store that restarts on a nearly full disk

**Found by** a tester (a model). Two stores with 2 of 64 MiB free had each refused a record. After a restart they stayed at "catching up: 0 of 64". A proxy loaded 0 of 20
flows that both had, and `add store`, the remedy, stalled.

**Cause.** The catch-up must store the missed records, and the reserve refuses them. Reads waited for the catch-up, and a move needed two replicas that had finished it.

**Fix.**

- A store whose disk has refused its latest batch returns the records that it has. It still never says "absent", and stays unready, with the disk as the reason.
- A move no longer needs complete replicas if it can copy the departing one; see [0547](0547-replay-moves-watchdog-and-foreign-disks.md).
- Such a store refuses records before they join a batch. A new map shares its batch with them, so under load it would fail with them every time. This was found by reading.

**Wrong first version.** It returned records in every state, as the tester proposed. The simulator reported I11 in 67 of 6,000 seeds. No answer was wrong, but the invariant says
that a starting replica catches up first, so the exception now covers only a store that cannot. The simulator's checker has the same exception, from its own record of failed commits.

**Rejected: letting the catch-up use the reserve.** A store can have missed any number of records, and the reserve is what lets it restart and delete.

**Cost.** Writes resume up to 1 s after space returns, at the next probe of the disk.

**Tests.** `DegradedReplicaTest.StoreThatCannotCatchUpReturnsItsRecordsAndDeniesNone` and `PartitionsMoveAwayFromStoreThatCannotCatchUp`. Both fail on release 0.3.0.

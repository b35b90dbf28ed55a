# Three faults in the new rules for cluster time

**Found by** a tester (a model) who was asked to break the fix of [0503](0503-second-cluster-time.md), on real processes. The third was caused by that fix.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| Cold start: one clock 7 h ahead, one behind, the third store late | 20 of 20 flows lost | A record proved the earlier clock wrong, which was taken as proof of the other. | The other counts only within 60 s of that record. Otherwise the stores wait, and then take the record's time. |
| Two of three stores restart 7 h ahead in a 4 s cut; or all reboot while proxies run | 20 of 20 lost | A majority started from its wall clocks after 600 ms, before the running nodes had reconnected, and outvoted them. | A new time is provisional. |
| Cold start of four stores without the zone that has two | No service | Two of four are no majority. | A quorum of every partition suffices too. |

**Provisional time.** Waiting longer at the start only moves the race, and delays every restart. So the stores serve at once, but expire nothing, and yield to a running node whose time is
over 60 s earlier and not before their newest record. That lasts until 60 s after all stores have answered, and at most an hour. The earlier time wins, not the more common one,
because proxies that rebooted with the stores have the wrong time too. A store corrects itself before it answers a proxy, which would otherwise step forward at once.

**Wrong first version.** It also delayed expiry on stores that started empty, and `SegmentIsDeletedOnceItsLastRecordHasExpired` failed. Such a store has no record from an earlier time.

**Cost.** Expiry can pause for a minute after a restart, or an hour while a store is down. In that period one node can set the time of restarted stores back, as far as their newest record.

**What remains.** A majority with wrong clocks that reaches no running node for an hour keeps its time, as does a cold start of everything with a majority of wrong clocks.

**Tests.** `ThreeStoreTimeTest`, whose three cases fail on release 0.3.0 too, and `QuorumOfEveryPartitionStartsWithoutTheLargestZone`.

# Two unlabelled disks of another cluster confirm each other (open)

**Found by** a test for the limit of [0547](0547-replay-moves-watchdog-and-foreign-disks.md). Two stores start on disks of a 0.1.0 cluster with equal names and addresses, and the third adopts their map.

**Cause.** Any one peer's map verifies a disk, even if that peer is waiting for verification itself.

**Failed attempt.** Unverified peers counted only once every store of the disk's map had answered, and none had a map that failed to corroborate it. The test passed.
A tester (a model) then restarted a cluster without `cluster_id` with an emptied etcd. If one store was gone, or had missed an `add`, no store became ready, and no command helped.
That recovery is far more likely than two foreign disks, so the change was undone.

**No rule can have both.** Suppose that the third store was stopped during an `add`, etcd was restored from an earlier snapshot, and the other two restart while the added store is down.
Their disks, etcd's map and every answer equal those of the foreign case, and here the later map must win. Only a label tells the two apart, and `cluster upgrade` writes it.

**Tests.** `test_store_refuses_the_map_of_two_foreign_disks` is expected to fail. `test_unlabelled_stores_verify_each_other_without_etcd` now also runs with one store down.

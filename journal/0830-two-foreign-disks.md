# Two unlabelled disks of another cluster confirmed each other

**Found by** a test for the limit of [0547](0547-replay-moves-watchdog-and-foreign-disks.md). Two stores started on disks of a 0.1.0 cluster with equal names and addresses, and the third adopted their map.

**Cause.** Any one peer's map verified a disk, even if that peer was waiting for verification itself, and a running store had another map.

**Fix.** One verified peer still suffices. Unverified peers count only once every store of the disk's map has answered, and no store has a map that fails to corroborate it.
The two stores wait and do not exit: they have the same inputs if the third store missed the moves and etcd was restored.

**Cost.** If all stores of a plan without `cluster_id` restart while one stays down, their map is later than version 1, and etcd lacks it, they wait. Labelling one disk by hand ends that.

**What cannot be fixed.** If every store that answers has the other cluster's disk, and that map has no further store, their inputs are those of that cluster after a restore of its etcd.

**Test.** `test_store_refuses_the_map_of_two_foreign_disks`.

# Stores accepted each other's disks

**Found by** a tester (a model), who exchanged the two store volumes of each host, as changed device names would. No disk was lost, but records were "absent".

**Cause.** A disk named its cluster, but not its store. Each store had another's partitions and none of its own, and became complete by syncing with peers in the same state.

**Fix.** A store writes its name to `data_directory/store-name`, and exits if that file has another. Earlier releases ignore the file. A disk of theirs is protected from its first start with this release.

**Cost.** Giving a disk to a store with a new name now takes the deletion of that file.

**Test.** `test_store_refuses_the_disk_of_another_store`.

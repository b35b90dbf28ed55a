# A replaced state directory stayed empty

Found by a tester (a model), who deleted a running proxy's `state_directory` and created it again. `status` succeeded, but the directory had no revocations, map or members, and
the proxy could not restart without etcd.

**Cause.** A file was written only when its contents changed.

**Fix.** `StateFiles` keeps what it has read or written, and after each write restores the files that are missing. The periodic write check makes that happen within 5 s.

**Limit.** The cluster's label and the key fingerprints return at the next start, which accepts an empty directory anyway. Address hints are not restored.

**Cost.** A second copy of the revocations in memory. Stop a node before you empty its directory.

**Test.** `test_nodes_refill_an_emptied_state_directory`.

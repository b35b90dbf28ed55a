# A node that restarted accepted a key ring from a backup

Left open by journal 0616, whose tester (a model) restored a plan. A reload compared the ring with the one in memory, and a start had nothing to compare with.

**Fix.** A proxy or gateway saves its keys' IDs and hashes in `state_directory`, and applies the reload's rule at each start and in `--check`.

Reading that rule showed a second gap. A backup from between `key add` and `key remove` passed it, and so brought back a key that may have been removed because it was
stolen. IDs only increase, so a ring may no longer gain a key below the node's highest.

**Rejected.** Saving the ring itself and running on it. The directory is documented to hold no secret.

**Limit.** A node with an empty state directory accepts any ring. A backup that only lacks the newest, inactive key equals the result of `key remove`, and passes.

**Cost.** A node exits where it used to start with the wrong keys. If the later ring is really lost, the operator deletes the file that the error names.
A reload that changes the ring syncs one file.

**Test.** `test_node_does_not_start_with_a_key_ring_from_a_backup`.

## Regression

A tester (a model) stopped a node on key 2, and undid the rotation with `key activate 1` and `key remove 2`. The node did not start, because its role's file was then identical
to a backup from before `key add`. `key retire 2` had the same effect on a proxy.

A role's file that lacks the newest key now starts with `# highest_key_id = 2`, and the rule compares that ID. A setting would be cleaner than a comment, but released nodes
reject unknown settings. The ID also closes a further gap: a backup could bring back the newest key after its removal.

**Cost.** The ring must be written by this release, and copied with its first line.

**Tests.** `test_node_starts_after_a_key_rotation_was_undone_while_it_was_stopped` and `test_backup_does_not_restore_the_newest_key_after_its_removal`.

A tester (a model) then restored two backups in turn. The first, from before the newest key, lowered the saved ID, and the second brought that key back. The saved ID now only
increases, and a reload checks it too (`test_two_backups_in_turn_do_not_restore_a_removed_key`). After such a restoration, nodes also reject a new key that reuses the ID.

That caused a regression, which another tester (a model) found: one rolled-back distribution after `key add` made every node reject the current ring, and exit at its next start. The older ring had erased the new key's fingerprint, so the key counted as removed.
A ring now changes only the fingerprints up to its own highest ID. The test's second case shows it.

## A new key with a known ID

The rejection of a reused ID was a regression too, which a tester (a model) found. After `key add`, a restored plan and a second `key add`, every node rejected the ring and exited at its next start.

**Cause.** The saved ID stood for "this key was removed", but a restored plan gives that ID to another key.

**Fix.** A node saves the fingerprints of the keys that a ring has removed or retired, and rejects those. The saved ID is again that of the last accepted ring, so a restoration frees the later IDs.

**Cost.** After an older ring, a node accepts a removed key whose removal it did not see while it held that key. A node that has not loaded the restored ring still rejects the new key, because the old one may be active elsewhere.

**Test.** `test_rotation_continues_from_a_restored_key_ring`.

A tester (a model) then showed the first cost: a proxy that was stopped during `key add` and `key remove` loaded that key after two backups in turn, while the other nodes rejected it and `status` failed.
Such a node cannot tell the removed key from a new one with its ID. Rejecting both would bring the regression back for it, and that needs only one restoration, so this stays open
(expected failure: `test_two_backups_do_not_restore_a_key_that_a_node_never_held`). A fix would put removed keys' fingerprints into the ring's file.

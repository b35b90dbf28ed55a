# One read error quarantined a whole database

**Found by** testers (models), as two leads from reading. Tests then reproduced both on release 0.3.0. So did another tester: 1.5 s of `EIO` on three stores lost 40 of 40 flows.

**A transient error.** Any failed read counted as corruption, so one `EIO` in the scrub replaced the database with an empty one. Storage that fails briefly for two replicas at once
would have cost their copies. Now only a wrong checksum or a missing file quarantines at once. A read with an I/O error is answered "unavailable" and repeated every second, and 60
failures in succession quarantine. A bad sector is therefore repaired a minute later than before.

That first version only moved the loss to outages of over a minute. A store with a failing read is now unready and not copyable, and it quarantines only once all its peers have
been copyable for 10 s. Two replicas with bad sectors at once then waited for each other; see journal 0621.

**A disk over half full.** The quarantined database kept its space, so the copy from the peers ran into the reserve and never finished. The store now deletes the quarantine when it
needs the space. Nothing reads that directory, and the manual already told operators to delete it.

**Tests.** `test_only_a_permanent_read_error_quarantines`, `test_long_read_outage_of_two_replicas_discards_no_database` and `test_quarantine_is_deleted_when_the_store_needs_its_space`. The last puts a large file into the quarantine
directory; it does not corrupt a large database. The tester's script does, but waits to see that directory, which is now deleted too soon. It passes when it waits for the metric instead.

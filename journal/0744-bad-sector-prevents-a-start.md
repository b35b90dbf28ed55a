# A store with a bad sector never starts (open)

Found by a tester (a model) who made every read of one table file fail with `EIO`. The store exited at 8 of 8 starts. With that file zeroed instead, it rebuilt at once.

**Cause.** An I/O error is no proof of corruption ([0600](0600-quarantine-after-a-read-error.md), [0735](0735-stat-error-quarantined-a-database.md)). A running store
quarantines after 60 failed reads, if its peers are intact. A store that cannot open its database exits, so it never counts failures or asks its peers.

**Not fixed,** for lack of time. A starting store should follow the running store's rule. To quarantine at once would bring back the data loss of those two entries.
The runbook now tells the operator to empty `data_directory`.

Test, an expected failure: `test_store_that_starts_with_a_permanent_read_error_rebuilds`. Before it fails, it checks that the emptied store gets its record back.

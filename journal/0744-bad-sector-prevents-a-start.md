# A store with a bad sector never starts

Found by a tester (a model) who made every read of one table file fail with `EIO`. The store exited at 8 of 8 starts. With that file zeroed instead, it rebuilt at once.

**Cause.** An I/O error is no proof of corruption ([0600](0600-quarantine-after-a-read-error.md), [0735](0735-stat-error-quarantined-a-database.md)). A running store
quarantines after 60 failed reads, if its peers are intact. A store that cannot open its database exits, so it never counts failures or asks its peers.

**Fix.** The store stays up and unready, and opens its database again every 0.5 s. After 60 s of `EIO` it quarantines, if for 10 s every other replica of its partitions has
been copyable under etcd's map. To quarantine at once would bring back the data loss of those two entries. Other errors, such as a held lock, still end the process.

**Cost and limits.** A monitor sees an unready store instead of a crash loop. The store has neither its own map nor digests, so it needs etcd, and the rule of
[0621](0621-two-unreadable-replicas.md) for two damaged replicas does not apply: both keep their databases.

**Tests.** `test_store_that_starts_with_a_permanent_read_error_rebuilds`, `test_two_stores_that_start_during_a_read_outage_keep_their_databases` and `RebuildCheckTest`.

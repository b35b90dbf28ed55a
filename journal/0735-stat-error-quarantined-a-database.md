# One failed `stat()` quarantined an intact database

Found by a tester (a model) who injected EIO into each system call of a store's start. With the fault on all three stores, 40 of 40 flows were lost.

RocksDB reports a table file that it cannot examine as corruption, with the I/O error only in the text. Journal 0600 had covered reads. Such a status now counts as corruption
only if the file is missing. Otherwise the store exits with the error, and keeps its database. There is no other cost.

Test: `test_io_error_at_the_start_quarantines_nothing`.

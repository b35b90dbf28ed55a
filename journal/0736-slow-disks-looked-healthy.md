# Slow disks looked healthy

Found by a tester (a model), as the rest of journal 0542. With syncs of 1.7 s on two stores, 49 of 60 handshakes were refused while `status` exited 0. It also did while a proxy's
state directory blocked every sync, so that no revocation could be confirmed.

A store compared one commit with the 2 s that a proxy waits, but a write waits for the running commit and then for its own. A batch is now timed from its first write.
The state directory was judged only by finished writes; one that has run for 10 s now counts as failed.

Halving the store's limit was rejected: it would refuse writes that succeed. There is no cost.

Tests: `WriteThatWaitsForTwoSlowCommitsMakesTheStoreUnready` and `test_stalled_state_directory_fails_status`.

# `exclude` advised rebuilding etcd during a mere outage

A lead from a tester (a model), confirmed by a test. With etcd stopped, the command's next steps said "rebuild etcd", which deletes its data.

**Cause.** Every error from etcd counted as sabotage with the stolen key.

**Fix.** The advice now requires that etcd has answered and rejected the request. Otherwise the command says to repeat it once etcd answers. A thief can also destroy
the quorum, which looks like an outage, so it adds when a rebuild is still needed.

**Test.** `test_exclusion_during_an_outage_needs_no_rebuild_of_etcd`.

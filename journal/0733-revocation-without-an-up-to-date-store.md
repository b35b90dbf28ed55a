# `flow revoke` stored nothing while no store was up to date

Found by a tester (a model), as a regression of journal 0615. With etcd and one zone down and the other two stores restarted, the command exited with status 1 before it signed
anything, and a running proxy kept serving the phone. A failed `exclude` had already marked the plan, so `status` no longer listed the node, which kept serving.

**Cause.** A store that was not up to date gave its records only to other stores. That protects a starting proxy, but a command only adds to the records.

**Fix.** It gives them to the administrator too. A command takes such answers once all stores have answered, or after 2 s. `status` reports an exclusion that is in the plan but was never signed.

**Rejected.** Signing with no answer at all. The new record could then replace an unknown one that release 0.3.0 wrote for the same identity, and lose its serial numbers.

**Cost.** In that state, or with a stopped store and only stores of 0.3.0, the command takes 2 s longer.

**Test.** `test_revocation_needs_no_store_that_is_up_to_date`.

# A stale export published version 1 again

**Found by** a tester (a model) who was asked to break the fix of [0502](0502-two-maps-with-one-version.md). A cluster had grown from three stores to six, and the runbook exports only
the new hosts. After a stop of everything, two of the first hosts returned with empty disks and ran `cluster up --host`. They granted 60 flows, of which 34 and 30 were "absent" once the
other stores had returned with map 16.

**Cause.** Their plans still had three unchanged stores, so two empty ones were a majority, and the cluster looked new.

**Fix.** Without the administrator's key, every store of the plan must answer "no map". The runbook now says to export all such hosts after a change of the stores.

**Cost.** The first start with `cluster up --host` needs all store hosts, or the administrator's `cluster init`.

**What remains.** If etcd and every store of a stale export have lost their disks, those hosts hold nothing that tells them from a new cluster.

**Test.** `test_host_without_the_admin_key_waits_for_every_store`. `test_stale_plan_whose_stores_are_all_empty_publishes_no_map` is an expected failure.

# A stale export published version 1 again

**Found by** a tester (a model) who was asked to break the fix of [0502](0502-two-maps-with-one-version.md). A cluster had grown from three stores to six, and the runbook exports only
the new hosts. After a stop of everything, two of the first hosts returned with empty disks and ran `cluster up --host`. They granted 60 flows, of which 34 and 30 were "absent" once the
other stores had returned with map 16.

**Cause.** Their plans still had three unchanged stores, so two empty ones were a majority, and the cluster looked new.

**Fix.** Without the administrator's key, every store of the plan must answer "no map". The runbook now says to export all such hosts after a change of the stores.

**Cost.** The first start with `cluster up --host` needs all store hosts, or the administrator's `cluster init`.

That left the case in which etcd and every store of the stale plan are empty, which an expected failure showed.

## Second fix

The cause was that a plan did not know whether its cluster had ever run. `cluster init` and `cluster up` now write the file `initialized` when they see a map, and
`export` copies it. It is a file and not a member of `plan.json`, which a later export from an administrator who never ran `init` would overwrite. A signed store
list counts too, for plans of release 0.3.0.

Such a plan publishes a map only with `cluster init --lost`. That map gets a version above all that the plan's store list allowed, so an earlier map does not replace it
when forgotten stores return. A local cluster needs no flag if `data/` has only active stores' directories, because it cannot have a store elsewhere.

**Rejected.** Letting the new map start, and making stores refuse the old one later. The added stores and a proxy with a saved map are a second working cluster, which
needs no consent from the first.

**Cost.** After the loss of every store and etcd disk, the administrator must run `cluster init --lost`. `cluster up` first said so only
at its timeout, when it had stopped the stores that the command needs; a tester (a model) noticed.

## Third fix

In a local cluster, a plan from before the first start does differ from a new one: `data/` has the directory of a store that the plan lacks. That now counts as a sign of an earlier map.
The cost is `--lost` for a new cluster in which a spare store was started by hand.

## What cannot be fixed

Take a copy of the plan from before its first start, empty disks, the added stores on other machines, and no other node running. Every file and every answer is then byte for byte that of the first start,
so a command that starts a new cluster in one case does so in the other. A flag for the first start would only move the question to the script that passes it.

**Tests.** `test_host_without_the_admin_key_waits_for_every_store`, `test_stale_plan_whose_stores_are_all_empty_publishes_no_map`,
`test_host_that_has_lost_its_disk_publishes_no_map` and `test_plan_from_before_the_first_start_publishes_no_map`.
`test_first_plan_publishes_no_map_while_the_added_store_is_elsewhere` is an expected failure.

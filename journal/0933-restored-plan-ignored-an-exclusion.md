# A restored plan ignored the exclusions that it had fetched

Found by a tester (a model). After `cluster init` on a plan from before `exclude`, exports had no list for etcd, `flow revoke` waited for the excluded node, and `add` selected its name.

**Cause.** `cluster init` updated the plan's records, but only `exclude` marked the nodes in `plan.json` and wrote the list.

**Fix.** `cluster init` now marks the nodes, and says to copy the list from an etcd host. It warns of an excluded node that the plan lacks, or that is the plan's only one of its role.

**Regression.** The first version also wrote the list. A tester (a model) restored a plan from before `cert renew`: that list lacked the stolen certificate, and an export replaced the hosts' complete one with it.

**Limit.** The next `exclude` still writes such a list ([0936](0936-certificate-issued-after-a-backup.md)).

**Test.** `test_restored_plan_adopts_later_exclusions`.

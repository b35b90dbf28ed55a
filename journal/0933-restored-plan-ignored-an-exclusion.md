# A restored plan ignored the exclusions that it had fetched

Found by a tester (a model). After `cluster init` on a plan from before `exclude`, exports had no list for etcd, `flow revoke` waited for the excluded node, and `add` selected its name.

**Cause.** `cluster init` updated the plan's records, but only `exclude` marked the nodes in `plan.json` and wrote the list.

**Fix.** Both commands now do that. `cluster init` warns of an excluded node that the plan lacks, or that is the plan's only one of its role.

**Limit.** The list has only the certificates that the backup knows, so back the plan up after `cert renew`.

**Test.** `test_restored_plan_adopts_later_exclusions`.

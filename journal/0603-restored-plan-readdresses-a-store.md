# A restored plan gave a running store's partitions to an empty one

**Found by** a tester (a model), who restored a plan from before three `add store`. `status` called the running stores' replicas missing, and advised `add store`. That reused the name
store:3, and changed its address to the new host with no move. No record of 60 was lost.

**Cause.** `add` takes a known name at a new address for a store that has moved, without asking the old address. `status` took a store that the plan lacks for a drained one.

**Fix.** `add` refuses while a store of that name answers at the old address. `status` says that the plan lacks the store, and asks for the current plan.

**What remains.** If the old store is stopped, the command is the documented change of address, and the new store catches up like any empty one.

**Test.** `test_restored_plan_does_not_readdress_a_running_store`.

# An interrupted `add` blocked a store's later change of address

Found by a tester (a model). `add store:3` was interrupted during its moves, which then finished. After the runbook's change of that store's address, `add store:3` always said that the plan was outdated.

**Cause.** That check is for a store which the plan is adding, and the plan counted the store as such until a command had seen it ready.

**Fix.** The plan records `has_entered_map` as soon as the store is in the partition map, and the check ends there.

**Rejected.** Clearing `is_joining` at that point. A repeated `add store` would then add another store instead of resuming.

**Cost.** One more field in `plan.json`, which earlier releases ignore.

**Test.** `test_store_address_can_change_after_an_interrupted_add`.

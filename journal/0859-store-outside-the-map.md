# `status` was healthy while a store had no partitions

Found by a tester (a model), who interrupted `drain store:3`. The moves finished, the store stayed active in the plan, and `status` listed it as ready. The same
followed if the last step of adding a store was omitted.

**Cause.** `status` compared only the stores that the map has with the plan.

**Fix.** A ready store that the map lacks is a problem, which names both remedies.

**Cost.** `status` fails between a new store's start and `add store:N`.

**Test.** `test_status_reports_a_store_outside_the_partition_map`.

The tester also noticed that a restored plan's `status` ignored a proxy that had been added since. A registered proxy or gateway that the plan lacks is now a problem
(`test_status_reports_a_proxy_that_a_restored_plan_lacks`). `add` from that plan still reuses the name.

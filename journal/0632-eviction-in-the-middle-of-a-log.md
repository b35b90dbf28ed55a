# A node that caught up evicted a confirmed binding

**Found by** a tester (a model), after the fix of journal 0506. One of ten devices moved its instance ID while a node was paused. That node then removed another device on all nodes.

**Cause.** The log had the new binding before the removal of the old one. Its reader counted eleven in between, and replicated an eviction.

**Fix.** A reader notes the users over the limit, and evicts only at the end of that peer's log. Logging removals first would not be enough: a log keeps only
each endpoint's latest change, so its prefixes need not be states that ever existed.

**Cost.** A user can have more than ten bindings on a node until that has read a log to its end.

**Test.** `test_node_that_reads_the_move_of_an_instance_evicts_no_device` failed before.

# A REGISTER did not remove the bindings that its node lacked

**Found by** a tester (a model). After a partition of the core, a device that `Contact: *` had logged out still got requests. And a `+sip.instance` that had
registered on both sides kept its older binding.

**Cause.** A node replicated only the removals of the bindings that it had at that moment.

**Fix.** A wildcard has a log entry of its own. A node that applies it, or a binding with an instance ID, removes the earlier bindings of that certificate
which it replaces. Like an eviction, such a removal has the binding's version plus 1 us, so an unseen refresh wins.

**Cost.** A log entry for each wildcard. A node that gets the older binding of an instance last keeps both until another node's removal arrives.

**Tests.** `test_wildcard_removes_an_earlier_binding_that_its_node_lacked` and `test_later_binding_of_an_instance_wins_after_a_partition` failed before.

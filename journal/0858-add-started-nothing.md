# `add` on a host started nothing after an export

Found by a tester (a model). `add proxy:3 --no-wait` exited 0 on a host that runs `cluster up`, and the crashed proxy stayed stopped.

**Cause.** The supervisor starts a node once for each value of its `activation_count`. An export had reset the count, and `add` incremented it to the crashed process's value.

**Fix.** `add` raises the value to at least the Unix time in microseconds, so that copies of a plan do not repeat one. Earlier releases only compare it for equality too.

**Test.** `test_add_starts_a_node_after_an_export_has_replaced_the_plan`.

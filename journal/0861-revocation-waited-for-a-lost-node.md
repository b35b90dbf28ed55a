# `flow revoke` waited for a node that was declared lost

Found by a tester (a model), who ran it within 10 s of `drain proxy:2 --lost`. It failed after its whole timeout with "not confirmed by proxy:2", although a command that
started after the lease's expiry succeeded.

**Cause.** The command added each registered node to those that must confirm, and never removed one.

**Fix.** It removes a spare of the plan that is no longer registered and does not answer. A node that the plan lacks must still confirm.

**Test.** `test_revocation_waits_for_a_node_declared_lost_only_until_its_lease_expires`.

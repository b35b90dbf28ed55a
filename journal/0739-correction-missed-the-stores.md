# Without etcd, a concurrent `flow revoke` could stay unconfirmed

Found by `test_concurrent_revocations_of_one_identity_all_hold`, in about 1 of 12 runs on busy CPUs. One of three commands timed out, because the proxy and the gateway "have other records".

**Cause.** A command that sees a concurrent decision signs a corrected summary (journal 0504). It pushed that only to the nodes that had yet to confirm. If the stores had
already confirmed, the record was on no store, and stores are the only place where the other commands look without etcd. They could never match those nodes' digest.

**Fix.** Each record that a command signs restarts its confirmation, for every node. The cost is another round of pushes in that case.

**Limit.** A command that is killed between its pushes can leave the same state, until it is repeated or etcd returns. Revocations are applied meanwhile, but not confirmed
(expected failure: `test_revocation_is_confirmed_after_a_command_was_killed_between_its_pushes`).

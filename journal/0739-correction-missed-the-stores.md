# Without etcd, a concurrent `flow revoke` could stay unconfirmed

Found by `test_concurrent_revocations_of_one_identity_all_hold`, in about 1 of 12 runs on busy CPUs. One of three commands timed out, because the proxy and the gateway "have other records".

**Cause.** A command that sees a concurrent decision signs a corrected summary (journal 0504). It pushed that only to the nodes that had yet to confirm. If the stores had
already confirmed, the record was on no store, and stores are the only place where the other commands look without etcd. They could never match those nodes' digest.

**Fix.** Each record that a command signs restarts its confirmation, for every node. The cost is another round of pushes in that case.

**A killed command.** A command that is killed between its pushes left the same state, until it was repeated or etcd returned. Every node's admin port now serves its records to the
administrator. If the stores do not explain a node's digest, the command fetches that node's records, verifies their signatures, and pushes them to the others.
Pushing to the stores first was rejected: unreachable stores would delay the revocation on the proxies. Nodes of 0.3.0 do not answer, which costs 1 s for each attempt.
Test: `test_revocation_is_confirmed_after_a_command_was_killed_between_its_pushes`.

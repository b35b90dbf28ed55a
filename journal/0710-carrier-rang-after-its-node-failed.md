# A carrier kept ringing after the call's core node had failed

**Found by** a tester (a model).

**How it showed.** A phone cancelled an outside or emergency call after its node had died, and the carrier got no CANCEL.

**Cause.** Only that node had the transaction. A ringing phone asks whether its call still exists (0431), but a carrier does not.

**Fix.** Kamailio derives a branch from the received request alone, and gateways give a CANCEL its INVITE's Via. So the node that gets an unmatched CANCEL for a carrier's number
can compute the lost transaction's branch. For 6 s, it sends each carrier a CANCEL in the name of every peer that does not answer probes, and in its own during its first 185 s.
No script variable has that branch, so the node starts a stateless forward, reads the branch in `onsend_route`, and drops the message.

A gateway also copies the CANCEL to the other nodes if its INVITE's node is silent. The first version sent CANCELs in a node's own name after its very first start too, which failed
`test_cancel_at_another_node_is_repeated`. A node whose peers have logged nothing now knows that it had no calls.

Replicating each outbound INVITE to the peers was not built: it would cost every call a message for each node.

**Cost.** A carrier gets such a CANCEL each second, with two branches for each of those nodes, because the number of earlier attempts is unknown. An identity may cause that for 200 calls in a usage period.

**What remains.** The carrier's 487 goes to the failed node, so the caller gets no final response until its timeout. A carrier that matches a CANCEL by its source address ignores this one.
A caller who does not cancel leaves the carrier ringing, and its answer is lost, unless the node has restarted.

**Test.** `test_carrier_gets_the_cancel_of_a_failed_nodes_call`.

# A starting node answered calls to a mailbox with 404

**Found by** a tester (a model): 51 of 283 calls in the first second of five restarts.

**Cause.** A node became unavailable only when a peer said that more changes follow. Until its first read was answered, it knew no binding and no local domain, and yet decided on calls.

**Fix.** A node with peers starts unavailable, until it has read one peer's log to its end, or for 3 s if none answers.

**Cost.** The first node of a core serves up to 3 s later.

**Test.** `test_node_that_has_read_no_peer_refuses_a_carriers_call`.

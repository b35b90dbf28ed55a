# A MESSAGE for an unregistered user timed out while a peer was silent

**Found by** a tester (a model). In the 2 s before a silent node's probe timed out, such a request got 408 after 32 s on every other node.

**Cause.** A node without a binding gave the request to each peer, which relays it if it has one. Without a response, the node could not know whether the phone had got it, so 404 would have been a guess.

**Fix.** Any request but an INVITE first goes to the peer as a query, which is answered and never relayed, and may thus be given up after 1.5 s. Only a peer that reports a binding gets the request itself.

**Cost.** One more round trip when only a peer has the binding. Nodes of 0.3.0 would relay a query, so they still get the request.

**Tests.** `test_kamailio_pauses.py` was an expected failure. `test_message_reaches_a_binding_that_only_a_peer_has` covers the second step.

# A resumed node relayed a request to a phone that had logged out

**Found by** a tester (a model). Phones logged out in the first 2 s of another node's pause. When it resumed 15 s later, they got 6 and 8 of 10 MESSAGEs that had been sent after the logout.

**Cause.** A node without a binding asks its peers. The resumed one found that lookup in its socket before it had read the removal.

**Fix.** For 2 s after a pause of 3 s or more, a node discards its peers' lookups, which they repeat.

**What remains.** After a shorter pause or a cut link, a lookup can still precede the removal, in the 2 s that bindings take to converge
(expected failure: `test_peer_that_lacks_a_logout_relays_no_message_to_the_phone`).

**Test.** `test_resumed_node_relays_no_peers_request_to_a_phone_that_logged_out`.

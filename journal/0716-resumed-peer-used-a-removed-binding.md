# A resumed node relayed a request to a phone that had logged out

**Found by** a tester (a model). Phones logged out in the first 2 s of another node's pause. When it resumed 15 s later, they got 6 and 8 of 10 MESSAGEs that had been sent after the logout.

**Cause.** A node without a binding asks its peers. The resumed one found that lookup in its socket before it had read the removal.

**Fix.** For 2 s after a pause of 3 s or more, a node discards its peers' lookups, which they repeat.

**Second fix.** After a shorter pause or a cut link, a lookup could still precede the removal. It now names the change that removed the user's last binding, and a peer that lacks this change answers that it has no binding.
Comparing log positions instead would have refused a phone that had just logged in again, since a reader is up to 50 ms behind.

**Cost.** One table entry for an hour after a user's last logout.

**What remains.** A node that gets a request from the caller itself uses its own bindings, so it reaches a logged-out phone until it has read the logout. A node that is cut off receives the same with and without
a logout on the other side. Only refusing its calls, or every logout while a node is unreachable, would prevent that, and the core must survive the loss of all nodes but one.
`test_isolated_node_relays_no_message_after_a_logout` is an expected failure.

**Tests.** `test_resumed_node_relays_no_peers_request_to_a_phone_that_logged_out`. `test_peer_that_lacks_a_logout_relays_no_message_to_the_phone` was an expected failure.

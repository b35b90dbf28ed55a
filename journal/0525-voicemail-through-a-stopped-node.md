# Maintenance of one node failed voicemail calls on the other

**Found by** a tester (a model): 12 of 12 calls to an unregistered user got 408 after 32 s, just after the other node's documented stop.

**Cause.** A request without a binding visited every node, and the last one decided. That hop had no failure route, and a stopping node still answered its peers' probes.

**Fix.** The first node decides. A peer relays the request only if it has a binding, and otherwise answers 404 with `no-binding`. An INVITE leaves a silent peer
after 1.5 s. At maintenance level 2, a node refuses its peers' probes.

**Cost.** One more response for each peer. Another method has no provisional response that shows whether the peer relayed it, so it still times out at a silent peer.

**Tests.** `test_call_reaches_voicemail_while_the_other_node_is_silent` and `test_peers_avoid_a_node_that_is_about_to_stop` failed before. The tester's script passes.

`test_call_to_a_server_passes_the_expected_nodes_...` required exactly two nodes in a voicemail call's Vias, which was this bug's cause. It now requires exactly one.

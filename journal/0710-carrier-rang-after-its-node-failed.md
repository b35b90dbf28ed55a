# A carrier kept ringing after the call's core node had failed

**Found by** a tester (a model).

**How it showed.** A phone cancelled an outside or emergency call after its node had died, and the carrier got no CANCEL.

**Cause.** Only that node had the transaction. A ringing phone asks whether its call still exists (0431), but a carrier does not.

**Failed attempt.** Kamailio derives a branch from the received request, so another node computed it, and sent every carrier CANCELs in the name of each node that might have failed.
It had to guess the node, the carrier and the number of earlier attempts. Carriers got four CANCELs for calls that had already ended, which failed the network audit and
`test_cancel_at_another_node_is_repeated`. A tester (a model) also showed that the guess missed 6 of 10 calls after a carrier's recovery, and all on port 5060, which a Via omits.

**Fix.** A node that sends an INVITE to a carrier gives its peers that INVITE's CANCEL. A peer sends it if the phone has cancelled and the node answers no probe, or if the node itself
passes the phone's CANCEL on, which shows that it has lost the call.

**Cost.** One datagram for each peer and outside call, which the peer keeps for 185 s.

**What remains.** The carrier's 487 goes to the failed node, so the caller gets no final response until its timeout. A carrier that matches a CANCEL by its source address ignores this one.
A core of one node has no peer. A caller who does not cancel leaves the carrier ringing, and its answer is lost, unless the node has restarted.

**Test.** `test_carrier_gets_the_cancel_of_a_failed_nodes_call`.

## A second failed attempt: cancelling without the caller

A peer sent all of a node's kept CANCELs when its probe timed out. That stopped the carrier's ringing after a kill. It also cancelled a ringing emergency call whose node was only paused, and whose caller
still waited. A peer cannot tell the two apart, so it was undone. The decision would have to be the caller's client's, with queries like those of journal 0431; that was not built.
`test_carrier_stops_ringing_for_a_dead_nodes_call_that_is_not_cancelled` stays an expected failure.

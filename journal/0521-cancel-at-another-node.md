# A CANCEL went to another core node than its INVITE

**Found by** a tester (a model). After a zone's gateway and core node returned, 6 to 9 of 45 CANCELs got 481, and the callees kept ringing.

**Cause.** Only the gateway that carried the INVITE knows its node. Another one selected the phone's node by hash, which had changed.

**Fix.** A gateway without a record of the INVITE sends the CANCEL to every node that it reaches. The phone gets the first 2xx, or the last response if all are failures. Having the client
name the INVITE's gateway would not help if that gateway has died, nor with released clients.

**Cost.** Such a CANCEL takes one message for each node. If a node is silent and no other has the call, it times out instead of getting 481. The ACK of the 487 can still go to the
wrong node, so a core repeats the 487 until its timer H.

**Test.** `test_cancel_of_an_unknown_invite_reaches_the_node_that_has_the_call`.

## A node that restarted within a second of the INVITE

The node compared its uptime with the call's age, both in whole seconds (0431). Finer times would only have narrowed the gap, because the age omits the INVITE's transit.
The Record-Route of a call to a phone now names the process, and the callee's query returns it. That costs 13 bytes in each message with the route set.
`test_call_is_cancelled_if_its_node_restarts_at_once` was an expected failure.

## An anonymous call that rang during `key remove`

Its branch and Call-ID derive from the key with the lowest ID (0131), so its CANCEL matched nothing. The gateway now keeps that secret for each anonymous INVITE, in the kind of table
that already had the recipients of the core's INVITEs: 40 bytes for 200 to 400 s. A repeated INVITE no longer becomes a second call either.
`test_anonymous_cancel_has_its_invites_branch_after_a_keys_removal` was an expected failure.

If the CANCEL also passes another gateway than its INVITE, it still matches nothing. Only a gateway that kept the removed key could prevent that.

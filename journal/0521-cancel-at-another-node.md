# A CANCEL went to another core node than its INVITE

**Found by** a tester (a model). After a zone's gateway and core node returned, 6 to 9 of 45 CANCELs got 481, and the callees kept ringing.

**Cause.** Only the gateway that carried the INVITE knows its node. Another one selected the phone's node by hash, which had changed.

**Fix.** A gateway without a record of the INVITE sends the CANCEL to every node that it reaches. The phone gets the first 2xx, or the last response if all are failures. Having the client
name the INVITE's gateway would not help if that gateway has died, nor with released clients.

**Cost.** Such a CANCEL takes one message for each node. If a node is silent and no other has the call, it times out instead of getting 481. The ACK of the 487 can still go to the
wrong node, so a core repeats the 487 until its timer H.

**Test.** `test_cancel_of_an_unknown_invite_reaches_the_node_that_has_the_call`.

**Open, for lack of time:** a node that restarts within a second of the INVITE (0431), and an anonymous call's CANCEL after the removal of a key (0131).
`test_ringing_callees.py` has both as expected failures.

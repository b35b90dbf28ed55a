# An emergency call waited for the phone's repetition

**Found by** a tester (a model). After a core node's pause of 3.2 or 4.5 s, libraries' emergency calls reached the carrier after 10.1 s, and ordinary calls after 3.1 and 4.4 s.

**Cause.** The gateway moved the call only with the phone's next copy. A library sends that after 5 s, when the node answered again, but discarded emergency calls as moved.

**Fix.** On TCP, the gateway keeps the INVITE and moves it after 3 s, as it does a BYE, unless it has seen a CANCEL. In the tester's script, those calls now arrive after 3.1 s.

At first it did so on UDP too, where a cut link then placed a call twice ([0810](0810-hidden-482-to-an-emergency-call.md)).

**Cost.** If the CANCEL has passed another gateway in those 3 s, the copy is still sent.

**A node that answered again** before those 3 s had passed kept the call, and discarded it. When packets were also dropped during the pause of 3.2 s, three of four calls still took 7.5 to 8.3 s.
After a recent failure, an INVITE without a response now also moves if its node answers probes with 503, as a resumed one does.
The first version also repeated it to the same node, which `UnansweredEmergencyCallLeavesItsFailedNode` refused.

**A regression.** At first the 503 was not required. A tester (a model) dropped a node's outgoing packets for 2 s: its responses waited for TCP, and the carrier got 16 of 600 calls twice.

**Cost.** A node that is frozen with its network can have relayed a call whose 100 is still late. After freezes of 3.3 s, the carrier got 7 of 120 calls twice, against 5 of 240 before.

**What remains,** by reading. The call still waits for the phone's repetition on UDP, and if all nodes were paused together, since each then discards it.

**Tests.** `EmergencyCallLeavesFailedNodeWithoutRepetition` and `CancelledEmergencyCallIsNotResent`. In `UnansweredEmergencyCallLeavesItsFailedNode`, the node now fails after those 3 s, so that it still covers the phone's copy.
`InterruptedEmergencyCallTest` and `test_emergency_call_that_a_resumed_node_discards_needs_no_repetition` cover the resumed node, and
`EmergencyCallOnUdpLeavesFailedNodeOnlyWithRepetition` covers UDP.

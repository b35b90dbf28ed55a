# A node that was cut off from the carriers refused emergency calls

**Found by** a tester (a model), who cut one of three nodes off from the carriers for 40 s. 76 of 76 emergency calls of its phones got 503, as did their other calls to a carrier, and 4 of 4 BYEs were lost.

**Cause.** The node still answered the gateways' probes, so it kept its phones, and it tried only its own links to the carriers.

**Fix.** If no carrier answers its probes, a node offers a phone's new call to each live peer, as it does a request for a user without a binding. If none has an available carrier, it tries the carrier that
fell silent last ([0841](0841-lost-probe-refused-emergency-calls.md)). Only the node that reaches the carrier stays in the dialog's route.

| Not built | Reason |
|---|---|
| 503 to the gateways' probes | If the carriers fail, every node would refuse |
| Asking a peer after a carrier's timeout | The transaction already has this node's Record-Route |

**A regression.** At first each peer also tried its silent carrier. A tester (a model) paused the carrier for 10 s: it then read 16 of 94 calls twice, and their callers got 482 instead of 503.
Now only the first node tries it (`test_call_to_a_carrier_that_stays_silent_gets_503`).

**Another.** That repair took any peer's 503 as final, but a node of 0.3.0 sends one without trying a carrier. The same tester counted 151 refused emergency calls in three outages, against 70 before.
Now only the reason phrase of a failed attempt is final (`test_emergency_call_tries_a_silent_carrier_after_the_nodes_503`).

**Cost.** While no carrier is available, each call takes a round trip to every peer.

**What remains.** An established call's BYE still goes only from the dialog's node. A detour through a peer was not tried.
By reading, a new call also fails in the 2.5 s before the probes time out, or if the carriers are listed without probes, and a MESSAGE gets 503.

**Tests.** `test_call_reaches_a_carrier_that_one_node_cannot_reach`. `test_bye_reaches_a_carrier_that_the_dialogs_node_cannot_reach` is an expected failure.

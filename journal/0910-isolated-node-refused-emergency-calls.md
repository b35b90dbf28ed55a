# A node that was cut off from the carriers refused emergency calls

**Found by** a tester (a model), as a lead. A test then listed a silent carrier on one of two nodes, and that node's phones reached no carrier.

**Cause.** The node still answered the gateways' probes, so it kept its phones, and it tried only its own links to the carriers.

**Fix.** If no carrier answers its probes, a node offers a phone's emergency INVITE to each live peer, as it does a request for a user without a binding. After their 503 or silence, it tries the carrier that
fell silent last ([0841](0841-lost-probe-refused-emergency-calls.md)). Only the node that reaches the carrier stays in the dialog's route.

| Not built | Reason |
|---|---|
| 503 to the gateways' probes | If the carriers fail, every node would refuse |
| Asking a peer after a carrier's timeout | The transaction already has this node's Record-Route |

**Cost.** For 32 s after all carriers have fallen silent, the 503 takes 4 s for each node instead of 4 s.

**What remains,** by reading. A call still fails in the 2.5 s before the probes time out, and if the carriers are listed without probes. Other calls to a carrier, and an emergency MESSAGE, still get 503.

**Test.** `test_emergency_call_reaches_a_carrier_that_one_node_cannot_reach`.

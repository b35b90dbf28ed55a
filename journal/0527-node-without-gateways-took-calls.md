# A node without gateways kept taking carriers' calls

**Found** in a zone partition, in which 29 of 519 and 30 of 469 calls failed with 480.

**Cause.** A node's availability ignored its gateways, and it reported its own isolation as the callee's absence.

**Fix.** With no live gateway, it answers servers' new requests and carriers' probes with 503. With fewer than half, it tries the call, and answers 503 if no phone
responded. Gateways' probes are exempt, or each side would wait for the other.

**Failed attempt.** That rule alone made every node answer 503 when two of three gateways had died, where 0.3.0 used voicemail; a tester (a model) found it. Nodes now tell each other
their number of live gateways, and the rule applies only if a peer has more, or no peer answers.

**Cost.** A node cannot tell its isolation from the death of all its peers and most gateways. In that case too, a carrier's call to an unreachable phone gets 503 instead of voicemail.

**Tests.** `test_node_without_gateways_sends_a_carrier_to_another` failed before; it now pauses the peer too. The two tests after it cover the peers' counts.
`partitions/zone` passes: 0 of 4,825 calls away from the fault failed, and 12 of 215 that were placed during the recovery.

## Open: a call in the first second of a node's pause

A tester (a model) saw such a call, also to 911, get 504 after 30 s. A gateway keeps an INVITE on the node that may have read it, because a second node could
execute it twice. No fix was attempted. `test_call_in_the_first_second_of_a_nodes_pause_reaches_the_carrier` is an expected failure.

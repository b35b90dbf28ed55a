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

## A call in the first seconds of a node's pause

A tester (a model) saw such a call, also to 911, get 504 after 30 s. A gateway keeps an INVITE on the node that may have read it: a node that was paused just before it read the
INVITE and one that has just relayed it look alike, so any failover can place a call twice.

For an emergency call, that is the lesser harm. If it has no response after 3 s and its node answers no probe, the phone's next copy goes to another node. The shipped core discards emergency
calls for 2 s after such a pause, as it does BYEs. That would have lost a call which had not moved, so the gateway now forwards every copy of an unanswered one. With another core, the
carrier may get both and refuse the second with 482. The gateway hides that response, which would have ended the first call.

`test_call_in_the_first_second_of_a_nodes_pause_reaches_the_carrier` now passes for an emergency call. It stays an expected failure for any other.

## Open: a minority node rings a phone whose responses it cannot get

A tester (a model) cut one zone off while phones reached both sides. Its node delivered carriers' calls, but the phones' responses went to the larger side. The carrier got 503, and 5 to 9
of 36 retries on another node got 482, because the phone still had the first INVITE.

Refusing at once was tried and undone. The last living node then answered a call for a reachable phone with 503: the node sees the same in both cases until a phone responds. Remembering one unanswered call would let a
dead phone do the same. The phone would have to send its responses to the gateway that delivered the request. `test_kamailio_partitions.py` is an expected failure.

# A resumed node sent calls for reachable phones to voicemail

**Found by** a tester (a model). After 5 of 5 pauses of 8 s, 47 of 678 new calls were diverted within 1 s.

**Cause.** Kamailio compares its tick counter with the clock every 5 s, and then adds the pause. That also advances the timers that were set after the resumption.

**Fix.** For 6 s after a pause of 3 s, the node answers servers' new requests and the gateways' probes with 503, so that both use another node.

**A regression.** A core of one node at first refused too, which was taken for a small cost. A tester (a model) measured it: 168 of 220 calls failed around four pauses, against none before. A carrier has no other node to try,
so a node without peers now serves on, and keeps the original bug (`test_resumed_node_without_peers_serves_carriers`).

**Phones' calls.** A tester (a model) saw 16 of 433 of them diverted around four pauses, against 19 before the fix, since a phone's call is never refused.

**Second fix.** In those 6 s, a call to a phone gets 32 s more for each of its timeouts. After a longer pause, the node discards it anyway. A script cannot read the tick counter, so it cannot tell whether the pause has been added yet.

**Cost.** If such a call reaches a phone that never rings or answers, or no gateway responds, it goes to voicemail up to 32 s late. A gateway's timeout still ends a call for an unreachable phone.

**Open.** The 4 s in which a carrier must respond can still end early. A tester (a model) saw 8 of 240 emergency calls of a sole node reach the second carrier too. Extending that timeout as well would
delay such a call by up to 32 s if the first carrier is down, which is worse. `test_resumed_node_without_peers_waits_4_s_for_a_carrier` is expected to fail.

**Limit.** A pause of under 3 s shortens the 5.25 s in which a phone must ring by its length.

**Tests.** The `test_resumed_node_` cases of `test_kamailio_recovery.py`. `test_resumed_node_without_peers_diverts_no_call_early` failed before the second fix.

# A resumed node sent calls for reachable phones to voicemail

**Found by** a tester (a model). After 5 of 5 pauses of 8 s, 47 of 678 new calls were diverted within 1 s.

**Cause.** Kamailio compares its tick counter with the clock every 5 s, and then adds the pause. That also advances the timers that were set after the resumption.

**Fix.** For 6 s after a pause of 3 s, the node answers servers' new requests and the gateways' probes with 503, so that both use another node.

**A regression.** A core of one node at first refused too, which was taken for a small cost. A tester (a model) measured it: 168 of 220 calls failed around four pauses, against none before. A carrier has no other node to try,
so a node without peers now serves on, and keeps the original bug (`test_resumed_node_without_peers_serves_carriers`).

**Limits.** A phone's call that reaches the node anyway can still time out early. A shorter pause shortens the 5.25 s in which a phone must ring by its length.

**Test.** `test_resumed_node_refuses_carriers_calls_until_its_timers_are_corrected`.

**Open.** A tester (a model) saw 16 of 433 calls of phones diverted around four pauses, against 19 before the fix. `test_resumed_node_without_peers_diverts_no_call_early` is expected to fail.

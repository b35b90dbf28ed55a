# A core node's short pause cancelled its ringing calls

**Found by** a tester (a model) that tried to break the fix of 0750. No release had it.

**How it showed.** After a pause of 4.5 to 6 s, 5 to 20 of 100 ringing callees got a CANCEL that no caller had sent.

**Cause.** A resumed node ignores the gateways' probes for 2.5 s. Both of a callee's queries (0431) could thus reach the peer, which reported the call as lost.

**Fix.** A node reports no call of a peer that began to answer its own probes in the last 4 s.

**Cost.** If that peer has in fact restarted, such a callee can ring for one more query interval.

**Test.** `test_call_of_a_peer_that_has_just_resumed_is_not_reported_as_lost`.

# A 180 after the final response prolonged a drain

**Found by** a tester (a model). After 400 calls that were refused 1 ms after their 180, idle gateways took 60 s to drain, against 2.2 s.

**Cause.** Kamailio's processes swap about 1% of such pairs. The final response erased the ringing call, and the late 180 inserted it again for 3 minutes.

**Fix.** A worker remembers a final response for at least 2 s, and ignores that call's provisional ones. That alone left the tester's drain at 60 s: the final response also ends the node's record of the call's
gateway, so the late 180 can pass another. The node now drops it.

**Cost.** A hash of each finished call for up to 4 s in the gateway, and a table entry for 32 s in the node.

**Test.** `DrainPolicyTest.IgnoresProvisionalResponseAfterFinalOne`, and `test_refused_calls_do_not_prolong_a_drain`.

# A test of a call's connection failed now and then

**Found by** the test: `test_requests_of_a_call_share_a_connection_to_the_core` failed once in CI, and in 2 of 108 runs of its file on a busy machine.

**Wrong guess.** The first repetition failed at the ninth ACK, and ACKs have a window of 8, so the overflow connection was suspected. Both requests had the
same Via, but gateways share that address.

**Cause.** The two connections belonged to two gateway processes. The test starts a new core just before it sends, and the likely reason for the phone's move is
that its preferred gateway regained that core later. The manual promises a call's order only within one gateway.

**Fix.** The test has its own cluster with one gateway, and the same 50 calls and assertion. The product is unchanged.

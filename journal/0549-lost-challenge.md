# One lost challenge hid a NAT's rebinding

**Found by** `faults/short-nat-timeout`, which lost eight messages once (0452). We reconstructed the history from that entry: one route answers its
periodic keepalive, the other's is lost, the NAT rebinds, and the challenge that answers the only retry is lost too. Scripted, the phone was unreachable for 28.9 s.

**Cause.** The phone relied on a reply that predated both timeouts.

**Fix.** After two timeouts with no reply since, the other route in use gets a keepalive, in C++ and Python. A proxy cannot repeat the challenge instead:
I7 limits what it sends to an unvalidated address.

**Cost.** One keepalive within the budget.

**Tests,** seen to fail first: `StaleEvidenceTest.NoticesARebindingAlthoughTheChallengeOfItsOnlyRetryIsLost` and `test_second_timeout_checks_whether_the_other_route_still_works`.
The scenario fails too rarely to confirm the fix, and a phone whose budget is below 5 still waits for its next round, so it stays in `test_known_misses.py`.

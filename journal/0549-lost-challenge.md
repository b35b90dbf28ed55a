# One lost challenge hid a NAT's rebinding

**Found by** `faults/short-nat-timeout`, which lost eight messages once (0452). We reconstructed the history from that entry: one route answers its
periodic keepalive, the other's is lost, the NAT rebinds, and the challenge that answers the only retry is lost too. Scripted, the phone was unreachable for 28.9 s.

**Cause.** The phone relied on a reply that predated both timeouts.

**Fix.** After two timeouts with no reply since, the other route in use gets a keepalive, in C++ and Python. A proxy cannot repeat the challenge instead:
I7 limits what it sends to an unvalidated address.

**Cost.** One keepalive within the budget.

**Tests,** seen to fail first: `StaleEvidenceTest.NoticesARebindingAlthoughTheChallengeOfItsOnlyRetryIsLost` and `test_second_timeout_checks_whether_the_other_route_still_works`.

**The scenario still failed:** in 4 of 11 runs on a busy machine, where 0.3.0 failed 2 of 10.
Side by side, our phones with old nodes had violations in 5 of 14 valid runs, and old phones with our nodes in 6 of 16, so the fix has no measurable effect on it.
None of the three histories that we read has the new keepalive.
In one, a proxy was dead, both answers to the other's challenge were lost, and the idle search then stopped until the next round. In two, a message for a phone with
a new address expired; P2 excepts that, but the checker did not.

## Two more causes

**A second rebinding got no challenge.** We had suspected the checker, but a new history showed that it was right: the phone had sent from its new address. That keepalive repeated
the answer to the previous address's challenge, whose reply was lost. A proxy challenged no datagram with an answer while a validation ran. It now challenges it, unless the answer
comes from the address under validation or has the previous address's token. Test, seen to fail first: `RepeatedRebindingTest`.

**The search stopped in the middle of a validation.** Entry 0553 has that fix.

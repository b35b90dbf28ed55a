# A CANCEL to a carrier was given up after 4 s

**Found by** a tester (a model). With two carriers listed, their link was cut for 5 s while phones cancelled. 12 of 12 calls rang on, and their callers got no 487.

**Cause.** The 4 s in which a server must respond before the next is tried are tm's timeout for the whole transaction, and so also for its CANCEL.

**Fix.** A provisional response restores 32 s, as a phone's already did. For a call to a carrier, a 100 does too. This also covers the 1.5 s of a call that passes a peer.

**What remains.** A CANCEL that precedes the carrier's first response is still repeated for only 4 s. The test's first version did not order the two, and failed in 4 of 12 runs.

**Test.** `test_cancel_is_repeated_for_longer_than_a_server_may_take_to_respond`, whose last case is an expected failure.

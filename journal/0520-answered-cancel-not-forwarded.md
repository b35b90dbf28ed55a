# A CANCEL got 200 and was never forwarded

**Found by** two testers (models). One lost 4 of 2,700 prompt CANCELs. The other saw a user's second device keep ringing in 16 of 4,500 calls
that the first device answered at once.

**Cause**, inferred from traces. tm defers a branch's CANCEL until its first provisional response, and loses it if another process is handling
that response at the same moment. The earlier fix, `route_locks_size`, covers only the script: tm gets a response after the lock is released.

**Fix.** `reply_route` passes an INVITE's response to tm itself, with `forward_reply()`, while it holds the call's lock. Cancelling again from the
caller's `cancelled` key, as first suggested, would have missed the second case, in which the caller sends no CANCEL.

**Cost.** The lock is held while a response is relayed. The effect on throughput was not measured.

**Test.** `test_cancel_that_crosses_the_first_provisional_response_is_forwarded` makes 1,000 such calls. Its first version passed with 0.3.0. With a Contact
in the 180, which the node must sign, it failed there and passed with the fix, in one run each. Both testers' scripts passed once; the second counted 0 of 1,500 calls.

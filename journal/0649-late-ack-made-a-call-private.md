# A late ACK made a public retry private again

**Found by** a tester (a model) that tried to break the fix of entry 0535.

**How it showed.** A phone retried an anonymous call publicly after 433, and then repeated the ACK of that 433. Its UPDATE had `Privacy: id`: 4 of 4 clients.

**Cause.** Any request that asked for privacy made its Call-ID private, and that ACK has the first INVITE's anonymous From.

**Fix.** An ACK starts no privacy. Nor does a CANCEL, which can be late in the same way. Both still get the privacy of their call, and keep their own headers.

**Cost.** None known.

**Test.** `test_late_copy_of_a_private_request_leaves_the_retry_public`.

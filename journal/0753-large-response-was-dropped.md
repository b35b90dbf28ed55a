# A response that was too large was dropped

**Found by** a tester (a model): a 200 with a body of about 65,000 bytes never arrived, and its request timed out.

**Cause.** Only the gateway's uplink replaced such a response with 500. The agent, and the gateway's downlink, rejected it like a request, and a response cannot be answered.

**Fix.** `ProxiedMessage` replaces it in every role and direction, whether it is too large on arrival or after the edits. The replacement keeps the Privacy header.

**A regression.** The first version kept the To tag of an INVITE's 2xx, so the ACK of the 500 confirmed the callee's dialog, in 5 of a tester's 5 calls. That 500 now has another tag, and the callee times out.

**Tests.** `test_size_limits.py`, and `test_response_that_is_too_large_becomes_500`, an expected failure before.

# A response that was too large was dropped

**Found by** a tester (a model): a 200 with a body of about 65,000 bytes never arrived, and its request timed out.

**Cause.** Only the gateway's uplink replaced such a response with 500. The agent, and the gateway's downlink, rejected it like a request, and a response cannot be answered.

**Fix.** `ProxiedMessage` replaces it in every role and direction, whether it is too large on arrival or after the edits. The replacement keeps the Privacy header.

**Test.** `test_response_that_is_too_large_becomes_500`, an expected failure before.

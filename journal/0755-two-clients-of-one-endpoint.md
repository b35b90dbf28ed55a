# Two running clients of one endpoint both got requests

**Found by** a tester (a model): the older agent also got 5, 8 and 8 of 36 MESSAGEs.

**Cause.** A proxy sent everything for an endpoint to its newest flow, including the acknowledgements of the older client's messages. That client took its routes for failed, and moved to the third proxy,
which had no newer flow. Its delivered messages were also reported as failed.

**Fix.** A proxy also sends an ACK to the superseded flow, if that has another address and has sent within 10 s. A client ignores the ACKs of another sender instance.

**What remains.** Both clients receive while a fault leaves only the older at some proxy. A gateway could prefer the proxies of the newest flow, but it keeps nothing about an idle phone.
Of three running clients, one still gets no acknowledgements.

**Test.** `test_older_client_gets_no_request_while_the_newer_runs`, an expected failure before.

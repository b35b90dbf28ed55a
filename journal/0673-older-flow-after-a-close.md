# After a newer client of its endpoint had closed, a phone got no requests

**Found by** a tester (a model): calls got 430 for up to 30 s.

**Cause.** CLOSE left the endpoint without a flow, and only the older flow's next datagram restored it.

**Fix.** The table remembers the flow that last lost each endpoint. At a CLOSE, the proxy challenges it once, and the answer is that datagram. Restoring it
without an answer would be wrong after an application's restart: calls would wait for a dead flow instead of failing at once. The tester's script passes.

**Cost.** A map entry per superseded flow, and one datagram. If that is lost, the next keepalive restores the flow as before.

**Test.** `test_older_client_gets_requests_once_the_newer_has_closed`, which fails on 0.3.0.

**Open,** from another tester. While two clients of one endpoint both run, the older gets requests too: 24 of 36 in `test_older_client_gets_no_request_while_the_newer_runs`.
It probably moves to a proxy that lacks the newer flow. No fix was tried.

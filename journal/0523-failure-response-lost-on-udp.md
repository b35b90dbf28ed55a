# A library phone's 486 was lost with a core on UDP

**Found by** a tester (a model). In a 4 s cut between a gateway and a node, 6 of 18 responses of library phones were acknowledged and never arrived, so the callers kept hearing ringback.

**Cause.** Nobody ran timer G. The application treats the library as a reliable transport, the gateway acknowledges a datagram when it sends it, and the core, which had the 180, did not repeat the INVITE.

**Fix.** The C library and the Python client repeat a failure response to an INVITE every 5 s until its ACK, for 22 s, as they repeat requests. A timer in the gateway would serve released
libraries too, but it would die with the gateway, and the ACK can pass another one.

**Cost.** Up to four copies if the core sends no ACK. Libraries of 0.3.0 and older still lose such a response.

**Tests.** `RepeatsAFailureResponseToAnInviteUntilItsAck`, and Python's `test_failure_responses.py`.

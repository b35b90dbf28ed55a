# No handshake completed with a round trip of over 1.5 s

**Found by** a tester (a model). At 1.6 s, no agent or Python client got a flow in 90 s, although an existing flow carried calls at 2 s.

**Cause.** The verdict takes two round trips, and its timeout was always 3 s.

**Fix,** in C++ and Python. After three failures it is 5 s. The tester's phones now register after 18 to 21 s.
In C++, an admission check at first waited that long only if the measured round trip exceeded 1 s, because its retransmitted SYNs slow the end of an outage (0401).
Another tester showed that a dead flow measures nothing, and so never reconnected. The fourth check on a new network, and the eighth on any, now wait 5 s too:
`PhoneWithoutARecordHandshakesAfterItsRoundTripHasGrown`.

**Cost.** From the fourth attempt, a silent address takes 2 s longer. The limit is now a round trip of 2.5 s.

**Tests.** `HandshakeCompletesWithARoundTripOfTwoSeconds`, seen to fail first, and `test_handshakes.py`.

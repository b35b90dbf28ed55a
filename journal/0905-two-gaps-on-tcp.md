# An idle phone on TCP was unreachable after two radio gaps

**Found by** a tester (a model). With gaps of 12 s at two successive keepalives, 30 of 30 agents and Java phones were reachable within 1 s of the first gap, but only 18 to 25 s after the second. That is at or just past the bound of twice the outage.

**Probable cause, not traced.** The keepalive stalls, and TCP_USER_TIMEOUT closes the connections. The session reconnects only with a datagram to send, and the first gap has emptied the budget that pays for one. The next round then reconnects.

**Open.** No fix was tried, for lack of time. A reconnection that needs no budget would have to be weighed against P8.

**Test.** `test_idle_phone_reconnects_after_gaps_at_two_keepalives` is expected to fail. The phone needed 20 s in four of six runs, and 0.4 s in the others, so the mark is not strict.

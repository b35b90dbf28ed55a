# A resumed gateway delivered old requests again

**Found by** a tester (a model). After a pause of 95 s, applications got 221 of 700 requests a second time with a core on UDP, and 30 of 30 on a new TCP
connection. Phones remember a request for 74 s.

**Cause.** A worker dropped requests only until its first tick after the pause. By then it had read at most 512 datagrams, and the tick's reset missed the
connections in the listen queue. Reading the code showed a third place: a request that was routed just before the pause got a new deadline at the end of its batch.

**Fix.** The tick empties the UDP socket. A connection that the kernel established over 10 s ago is closed when it is accepted; its age comes from `TCP_INFO`, because
another thread accepts it, at any time after the tick. A message that has waited over 10 s for the end of its batch times out.

The first version checked the age in the agent too. A tester (a model) found that a paused agent then lost a TCP phone's BYE, which nobody repeats. Only gateways check it now.

**Cost.** Input from the last moments of such a pause is discarded too, and the core must repeat it.

**Tests.** `test_resumed_gateway_discards_the_requests_of_a_long_pause` and `RequestTimesOutInPauseBeforeEndOfItsBatch`.

**Not covered.** A core node that resumes after over 74 s relays its own old input, which a gateway cannot recognize.

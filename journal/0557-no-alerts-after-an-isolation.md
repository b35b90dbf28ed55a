# A proxy sent no loss alerts for 8 s after its own isolation

**Found by** simulator seed 15865 (0420).

**Cause.** A trunk that replaces an unreliable one was on probation for 8 s, so that congestion causes no false alerts (0302). P2 allows 5 s for a repair.

**Fix.** That probation lasts 4 s. One late heartbeat in it, where two were needed before, extends it by 8 s.

**Cost.** A congested link whose heartbeats are timely for 4 s can cause a false alert sooner.

**Test.** `PeerMonitorTest.AcceptsALossWithin5SecondsAfterItsOwnIsolationUnlessAHeartbeatIsLate`, whose first half was an expected failure.

**Open,** with no attempt. After a long outage of its own link, an idle phone is reachable only with its next round. Sending its two keepalives half a round apart would halve that.
But by our estimate, it adds a quarter to the keepalives after a mass outage, which is most of the spare capacity of the link in 0401.

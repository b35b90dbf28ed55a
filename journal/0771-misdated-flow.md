# A misdated flow got no requests for two intervals

**Found by** simulator seed 33871, whose fix left this limit (0092).

**Cause.** A proxy whose clock is behind dates a restarted phone's flow before its previous one. The dead flow kept the endpoint until it had missed a keepalive, and the new one had sent another.

**Fix.** When a flow validates its first address and loses to a newer one, the proxy challenges the newer one each second. After 4 s without a datagram, the endpoint moves. The silent flow's next datagram moves it back.

**Cost.** Up to four datagrams; a tester (a model) showed that one did not outlast a gap of 2 s. If two clients of one endpoint run and all four are lost, this proxy serves the older one until the newer one's next datagram.

**Test.** `MisdatedFlowTest`, whose first case was an expected failure.

**Open.** P8 lists no cause for the three repeated challenges: `SilentNewestFlowGetsNoUnpromptedDatagram` is an expected failure. An idle client sends nothing for an interval, so only a datagram
that it did not ask for tells it from a dead one within P2's 5 s, and one does not outlast a radio gap. No proxy can meet both. A running client gets a repetition only after a loss.

# An answered call's ACK was lost with its core node

**Found by** a tester (a model). A node failed for 34 s just as the caller got its 200. On TCP, 4 of 4 ACKs were lost after a pause, and the libraries' after a power loss; on UDP, all. A callee ends such a call after 32 s.

**Cause.** A phone repeats an ACK only for a repeated 2xx, whose Via names the failed node. Any node would have relayed the ACK, but the gateway moved only BYEs.

**Fix.** The gateway keeps the ACK of a 2xx for 3 s. If its node then answers no probes, another node gets one copy, unless the ACK has taken a detour.
The first version lacked that exception, and `DropsDetourThatReturnsToWorkerWithStalledCopy` failed. In the tester's script, all 24 ACKs now arrive, at most 3.1 s late.

**Cost.** A copy of each ACK in memory for 3 s. A callee can get an ACK twice, as it does after a repeated 2xx, or after a later request of its call.

**What remains.** The copy is lost if its gateway fails with the node, after acknowledging the ACK to the phone. We did not run that case.

**Tests.** `test_kamailio_pauses.py`, and the two `Ack` cases of `uncertain_delivery_test.cc`.

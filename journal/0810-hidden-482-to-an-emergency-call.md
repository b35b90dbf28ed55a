# A carrier's own 482 to an emergency call was hidden

**Found by** a tester (a model), as a regression of [0757](0757-unconfirmed-sends-to-the-core.md): 4 of 4 callers had no final response after 45 s.

**Cause.** A carrier that gets one INVITE through two core nodes refuses the second with 482, which must not end the call. No gateway knows whether another has moved a call, so each hid every such response.

**Fix.** A call moves only after a failure. A worker now hides the 482 only if the core has several nodes and it has evidence of one:

- a node answers no probes, or has failed in the last 42 s;
- the worker was paused for 1.5 s in that time, so it may have missed a failure; or
- the worker has no record of the INVITE. On UDP, that is normal with several workers.

Delaying the 482 was not built. The first call's responses can pass another gateway, so their absence shows nothing.

**What remains.** In those three cases, a carrier's own 482 is still hidden: ending an emergency call that rings would be worse. `ResponseReachesCallerDuringOutageOfNode` is an expected failure.

**No rule in the gateway can fix that.** Take two runs with a failed node, in which a gateway forwards one INVITE and gets 482. In one, the carrier refuses the call. In the other, the phone sent an earlier copy through
a gateway that has since died, the call rings, and its responses pass a third. This gateway's input is the same in both, and it must pass the 482 in the first and hide it in the second. Only the phone sees all responses, so a fix
needs a new rule in every client, and a way to tell the gateway of it. That was not built.

**A regression.** The last rule first applied only to TCP. A tester (a model) cut one link on UDP, and 27 of 600 ringing calls ended with 482: the core repeated that response through a gateway that had seen no failure.
The second INVITE came from [0812](0812-emergency-call-waited-for-its-repetition.md), which now applies only to TCP. With both changes, none of 480 calls got it.

**Cost,** by reading. If a gateway that alone cannot reach a node uses another, and is lost before the phone has its acknowledgement, the next gateway uses the first node and passes the 482.

**Tests.** `EmergencyLoopTest` in `uncertain_delivery_test.cc`, and `test_kamailio_routing.py`.

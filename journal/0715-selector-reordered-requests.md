# The core reordered a call's requests

**Found by** a tester (a model). With no fault, 35 of 300 pairs of INFO requests reached the other phone in reverse order, and a phone refuses the lower CSeq.

**Cause.** Everything for phones passes the selector's UDP socket, which eight processes read. The route lock excludes them, but does not order them. The tests ran one process.

**Fix.** One process reads that socket.

**Cost.** That process now bounds a node's rate of messages to phones. The bound was not measured.

**Test.** `test_kamailio_ordering.py` failed before.

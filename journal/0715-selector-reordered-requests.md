# The core reorders a call's requests

**Found by** a tester (a model). With no fault, 35 of 300 pairs of INFO requests reached the other phone in reverse order, and a phone refuses the lower CSeq.

**Cause.** Everything for phones passes the selector's UDP socket, which eight processes read. The route lock excludes them, but does not order them. The tests ran one process.

**Failed attempt.** With `socket_workers=1` for that socket, the test and the tester's script passed. But at 400 calls/s on a busy 32-core machine, that process took 13.3 s of CPU time for
15,765 calls. That would limit a node to about 1,200 calls/s, and `calls/two-zones-dead` needs 2,000. It was undone.

**Fix.** `ordering.cfg`. A request in a dialog names its predecessor. If that has not passed the selector, the request is kept, and the predecessor sends it to the selector again. Should the predecessor never
arrive, tm's retransmission passes after 0.5 s. Several selector sockets, chosen by Call-ID, would have needed more ports on every core host.

**Cost.** Up to six table operations for each request in a dialog. With the fixes of 0840 to 0848, a call with one re-INVITE took 2.02 million instructions instead of 1.97 million, in one run of each under callgrind.

**Limits.** An ACK never waits. Requests that reach the node over UDP can be reversed before any script runs.

**Test.** `test_kamailio_ordering.py` was an expected failure.

A tester (a model) found that the first version's keys lacked the To tag, so the equal CSeq numbers of a forked call's PRACKs delayed all but one by 0.5 s.

# A shrunken TCP window blocked a connection to an idle core

**Found by** a tester (a model), as a regression of [0790](0790-slow-core.md). A core lowered `SO_RCVBUF` to 8 KiB after accepting, and paused for 2.5 s. It lost 50 of 90 messages of 30,000 bytes, and small ones took up to 9.6 s.

**Cause.** A message that was older than 1.5 s and larger than the window waited for half of the largest window, which was that of the handshake and never returned.

**Fix.** While 4 KiB are open and nothing is unacknowledged, a message with 5 s left may exceed the window. The largest window is forgotten after 10 s without half of it. The tester's script now loses nothing, and its slowest message takes 3.5 s.

**A second cause.** After a pause of 6 s, some runs still lost messages, although the buffer had shrunk 12 s earlier. We blamed the same rule, but a trace showed that it held back none of them: the kernel resumed only after 9 s, and then
took 0.2 s for each. On loopback, a segment can be larger than the shrunken window, and Linux then sends it only when its persist timer expires. Two plain sockets showed the same.

**Second fix.** A connection that the transport opens has segments of at most 4 KiB.

**Cost.** Smaller segments on loopback and with jumbo frames; not measured.

**What remains.** If the buffer shrinks at the start of such a pause, a large message that is older than 5 s still waits until it expires: 6 of 6 runs. A small window and a slow reader look alike for 10 s.

**Failed attempt.** Waiting only 5 s for a large window still failed 5 of 14 runs. The core had dropped data within its old window, so TCP was also retransmitting; we traced no further. A shorter wait could bring back 0790's resets, so we removed it.

**Test.** `test_core_with_shrunken_buffers_gets_large_requests_after_a_pause`. Its first version, with 16 KiB, passed without the fix. Its last case is an expected failure.

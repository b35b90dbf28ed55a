# A CANCEL was lost in a short zone cut

**Found by** a tester (a model): after a cut of 4 s, 5 of 30 cancelled calls rang for 60 s, and voicemail then answered them.

**Cause.** A node without the transaction answered 200, and sent each peer one datagram. Nobody repeated it.

**Fix.** That node repeats it every second for 32 s. The call's node ignores the copies after the first that matched.

**Cost.** About 32 datagrams for each peer. To bound the memory, such a CANCEL of over 8,192 bytes, or beyond 200 of an identity in a usage period, is sent once and gets 503.

**Test.** `test_cancel_at_another_node_is_repeated` failed before. The tester's script now counts 0 of 30.

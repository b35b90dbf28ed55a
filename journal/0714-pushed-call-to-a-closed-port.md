# A pushed call missed a UDP app that woke on a new port

**Found by** a tester (a model): 9 of 9 such apps registered again after the push, and their callers got 480 after 20 s.

**Cause.** The agent selects the socket whose Contact equals the target, and nothing tells it that a UDP socket has closed.

**Fix.** A socket that has registered the target's `pn-prid` matches too, and the most recently used one wins. An app that neither registers nor binds its old port is still missed.

**Test.** `test_pushed_call_reaches_a_udp_app_that_wakes_on_another_port` failed before.

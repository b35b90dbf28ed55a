# A large request for a UDP core was lost with its connection

**Found by** a draft of `test_size_limits.py`. A request over 65,507 bytes reaches a UDP core over TCP. When the core closed that connection without a response, the request never came again.

**Cause.** A gateway forwards a repetition on TCP only after a lost connection (0321), and counted only the connections that it maintains. It has none to a UDP core.

**Fix.** It also counts those that it opens on demand, in one counter for all nodes. A needless copy is a retransmission at the same node.

**Test.** The second case of `test_core_connections.py`.

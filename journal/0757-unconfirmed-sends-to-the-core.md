# A send to the core that was never confirmed lost a call's message

**Found by** a tester (a model). After 0.4 s of TCP resets between one gateway and one node, 15 library phones lost 4 emergency INVITEs, 4 BYEs and 6 responses. When a node lost power, they lost 10 of 10 BYEs of the next moments.

**Cause.** The core may have such a message, so the gateway ignored all its retransmissions (I8; entry 0321 saw that). A library repeats nothing after a failed send, and an agent only after 10 s.

**Fix.** The gateway forwards the next retransmission after a timeout, if a second copy is harmless with every core: a response, ACK, CANCEL, INVITE, BYE, REGISTER or OPTIONS. P5 allows that copy. The last three are also
released while they stall towards a node that no gateway reaches, and go to another.

**What remains.** Any other request still times out. It, and an ordinary INVITE, also stay with a node that died just before it was sent: nobody can tell whether that node has executed them (0519).

**Test.** `uncertain_delivery_test.cc`.

# A send to the core that was never confirmed lost a call's message

**Found by** a tester (a model). After 0.4 s of TCP resets between one gateway and one node, 15 library phones lost 4 emergency INVITEs, 4 BYEs and 6 responses. When a node lost power, they lost 10 of 10 BYEs of the next moments.

**Cause.** The core may have such a message, so the gateway ignored all its retransmissions (I8; entry 0321 saw that). A library repeats nothing after a failed send, and an agent only after 10 s.

**Fix.** The gateway forwards the next retransmission after a timeout, if a second copy is harmless with every core: a response, ACK, CANCEL, INVITE, BYE, REGISTER or OPTIONS. P5 allows that copy. The last three are also
released while they stall towards a node that no gateway reaches, and go to another.

A second tester found four holes:

| Find | Cause | Fix |
|---|---|---|
| 12 of 12 BYEs of the C library were lost behind a stalled MESSAGE | That message stayed the only one that may be retransmitted without credit (0400) | The gateway's ACK of no message (0311) earns credit too |
| 19 of 19 libraries' emergency calls stayed with a node without power | They were not released like a BYE | They are |
| 90 of 90 libraries' CANCELs stalled likewise, so no other node ended the carrier's ringing | The same | The same |
| An emergency call that two nodes relayed got 482, 14 of 14, and could not be cancelled | Only the worker with its record hid the 482, and the CANCEL went only to the second node | Every gateway hides it by the To header, and all nodes get the CANCEL |

**What remains.** Any other request still times out. It, and an ordinary INVITE, also stay with a node that died just before it was sent: nobody can tell whether that node has executed them (0519).

**Test.** `uncertain_delivery_test.cc`.

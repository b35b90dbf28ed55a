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

That tester then found two regressions of these fixes.

**A cancelled emergency call rang again (fixed).** After a cut of 5.5 s, 29 of 30 calls that had moved and been cancelled reached the carrier through the first node too, and rang on. The released INVITE stays in the kernel,
and only reachable nodes got the CANCEL. `DeferredCancels` now keeps an emergency call's CANCEL for every node that answers no probes, for up to 32 s, and sends it when the node answers again.

- Resetting the connection would also fail the other requests that stall in it. It was not tried.
- Sending the CANCEL at once was written and dropped without a run: the transport writes nothing to a connection in TCP's backoff, and the pool withdraws an unreachable node's unsent messages. The unit tests' fixture models neither.
- Keeping it only for unreachable nodes, and only if this worker had moved the INVITE, left 2 of 31 calls ringing in two runs. Both conditions were widened at once, so it is unknown which mattered.

In six runs of the tester's script, none of 91 calls rang on. 20 of them reached the carrier a second time before the CANCEL did. The kept CANCEL is lost if its gateway dies. A core that, unlike the shipped Kamailio configuration,
forgets a CANCEL that precedes its INVITE can still ring on; neither case was run.

**A carrier's own 482 to an emergency call was hidden.** 4 of 4 callers had no final response after 45 s. The response can pass a gateway without the INVITE's record, which cannot tell whether the call has moved.
[0810](0810-hidden-482-to-an-emergency-call.md) has the fix.

**What else remains.** Any other request still times out. It, and an ordinary INVITE, also stay with a node that died just before it was sent: nobody can tell whether that node has executed them (0519).

**Test.** `uncertain_delivery_test.cc`.

# A core node relayed old requests after a pause

**Found by** a tester (a model). After a pause of 100 s, 11 and 10 of 24 phones got a BYE again, and the carrier got emergency calls that were 100 s old. Entry 0390 saw second BYEs after short pauses.

**Cause.** A resumed node read its sockets as if no time had passed. A phone forgot a request after 74 s.

**Fix.**

- `pauses.cfg` measures the gaps of a 100 ms timer. After a gap of 32 s, the node discards all requests but BYE and CANCEL for 6 s, which also covers tm's own retransmissions.
- After a gap of 3 s, a node with peers at first discarded the gateways' BYEs and probes for 2.5 s; see below. A gateway moves a BYE to another node only after those 3 s (0519).
- With any core, the clients keep the keys of their latest 1,024 expired requests. No finite table covers every pause, so a busy phone depends on the core.

| Rejected | Why |
|---|---|
| The gateway resets a silent node's connections | It would not cover UDP, carriers or tm's retransmissions |
| A deadline in each request | Needs the gateway's and the core's clocks to agree, and carriers send none |
| Discarding every request after 3 s | The others go to no second node, so they would be lost |

**A regression.** A tester's sole node lost all 36 new requests of those 6 s: the gateway absorbed their repetitions, since no connection was lost. We had accepted that as a longer outage, but the requests were
acknowledged. A gateway now treats the end of a node's silence of 5 s like a lost connection, and forwards an unanswered request once more (`uncertain_delivery_test.cc`).

**Another.** Apps that closed after their BYE's acknowledgement never repeated it, so the resumed node discarded the only copy: 9 of 9 calls stayed up at the carrier. The gateway now keeps each BYE for 3 s, and sends it
to another node itself (`ByeFailover`; `ByeLeavesFailedNode`).

**Undone: the discarding of BYEs.** That repair still lost 14 of 14 when a sole gateway was paused with the node, and would whenever the gateway died too. The discarded probes also lengthened a pause for the ringing
query, which cancelled 5 to 20 of 100 healthy calls after pauses of 4.5 to 6 s. A resumed node cannot know whether another has relayed a BYE, and a second BYE only gets 481. So it relays them again, and
that test is an expected failure. A phone's filter absorbs the copy; a server gets it.

**Cost.** After a long pause, a node returns 6 s later. A forward step of its clock counts as a pause. A client has up to 16 KiB
more state (Python: about 60).

**Tests.** `test_kamailio_pauses.py`, the BYE case of `test_gateway_failover.py`, and a case in each client's filter tests.

# A core node relayed old requests after a pause

**Found by** a tester (a model). After a pause of 100 s, 11 and 10 of 24 phones got a BYE again, and the carrier got emergency calls that were 100 s old. Entry 0390 saw second BYEs after short pauses.

**Cause.** A resumed node read its sockets as if no time had passed. A phone forgot a request after 74 s.

**Fix.**

- `pauses.cfg` measures the gaps of a 100 ms timer. After a gap of 32 s, the node discards all requests but BYE and CANCEL for 6 s, which also covers tm's own retransmissions.
- After a gap of 3 s, a node with peers discards the gateways' BYEs and probes for 2 s. A gateway moves a BYE to another node only after those 3 s (0519).
- With any core, the clients keep the keys of their latest 1,024 expired requests. No finite table covers every pause, so a busy phone depends on the core.

| Rejected | Why |
|---|---|
| The gateway resets a silent node's connections | It would not cover UDP, carriers or tm's retransmissions |
| A deadline in each request | Needs the gateway's and the core's clocks to agree, and carriers send none |
| Discarding every request after 3 s | The others go to no second node, so they would be lost |

**Cost.** A resumed node returns 2 or 6 s later. A forward step of its clock counts as a pause. A library of 0.2.0 does not repeat a BYE, and loses one that waits in a paused node. A client has up to 16 KiB
more state (Python: about 60).

**Tests.** `test_kamailio_pauses.py`, the BYE case of `test_downlink_deadlines.py`, and a case in each client's filter tests.

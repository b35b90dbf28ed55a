# A fault excuses only what it interrupts

**Problem.** With nodes stopped behind its back, `sigedge-load` of 0.2.0 passed runs in which 128 of 128 calls failed, or no phone was
connected for 30 s. Each exemption asked "was there a fault near this?", and a fault that never ended was near everything.

**Options.**

| Option | Verdict |
|---|---|
| Cap the share of exempt messages or calls in a run | Needs a number for each scenario, and hides a few wrong answers below the cap. Not built |
| Default `max_disconnected_phones` to 0 | Any run with churn ends with a phone in its handshake, and an outage in the middle of a run would still pass. Not built |
| Tie each exemption to one message, transaction or wait, and to a bounded time | **Chosen** |

| Check | 0.2.0 excused | Now |
|---|---|---|
| Calls | A call's whole life, after any fault of its core node, any access outage, or a start during recovery | The transaction that the fault interrupted, unless it had already waited for 5 s |
| Duplicates | All of them while a gateway was down | Messages in flight within 3 s after the fault's start or end, and at the core only after a retransmission |
| Downlink to an isolated gateway | Twice the isolation's length, plus 5 s | Only what was sent before its end |
| A missing failure response | While any gateway was down | Only if the chosen gateway failed |
| Route repair | Without limit, after one lost datagram | Twice the length of a link outage; one interval plus 5 s for independent loss |
| Store writes after a fault | A second record for each flow | A repeated request for the same record |
| "Not sent", the time to connect, routes after an overload, P8 | Not checked | Checked |

The exemption after an isolation existed because the simulated core waited out TCP's backoff. It now does what core.md demands of a
core: it resets a connection that acknowledges nothing, and tries another gateway after a 503.

Three bounds became wider. Repair after isolation from phones only has two intervals, as P2 now states. A retransmission may reach the core
twice for 15 s after an overload's cause, not 2.5 s, because the link still drops packets while the surge's messages are retransmitted.
An overloaded gateway may report a failure later than 12 s after the first send, because the simulated core now resends the request.

**Seeing a second execution.** The phone's request filter hides a second INVITE from the callee, and the scenarios have no carrier.
The checker therefore reads the Via headers of absorbed copies too, and counts the core nodes that got the INVITE from a gateway. With
the phone of 0.2.0 and a zone cut off for 12 s, that found 241 calls executed twice; a longer run without it had found one.

**What the new checks found.**

- The phone of 0.2.0 broke P8 195 times in `calls/small/unreachable-phones`, which had always passed.
- It left 7 of 300 phones unrepaired in `faults/crashes-in-radio-gaps`. The new phone repairs all within 4.7 s.
- In `faults/short-nat-timeout`, one of 20,000 new phones was unreachable for a round, and in another run one repaired late. Both were
  traced with more loss and a log of every datagram. The first datagram from a new address was an MTU probe, which the proxy echoed without
  a challenge. And a route whose keepalive and retry were lost stayed suspect although its alerts arrived.
- Our own error: the uplink of a phone in a radio gap was dropped before it was traced, so it counted as a violation of P2.
- Adding a field to the run record broke `sigedge-load plan`. Plan files and run records had each specialized `adl_serializer<Duration>`,
  differently, and only inlining had hidden that. Records now have their own JSON type.

**Left.** The P8 check grants every phone the constant of every node's failure and return, whether or not it used that node. Proxies'
unprompted datagrams are bounded only in the simulator.

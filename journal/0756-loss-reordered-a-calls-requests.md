# A lost datagram reordered a call's requests

**Found** by reading the manual against the code. A gateway keeps a call's requests in the order in which it gets them, but the flow retransmits each message by itself. A callee answers the overtaken one with 500.

| Option | Verdict |
|---|---|
| The gateway waits for a gap in the message numbers | It knows no previous number of an idle phone, and a gap may be another gateway's or another call's |
| The request names its predecessor, and the gateway waits | No delay without loss, but a further protocol change |
| **The phone sends a request in a dialog only when the previous one's send has ended** | Chosen. It works with every gateway |

The wait ends after 2 s, so that a message which cannot be delivered does not hold up a BYE. The order can then still change, as can that of requests towards a phone, for which none is promised.

**Cost.** Requests that a call submits together leave one round trip apart.

**Tests.** `test_request_order.py` for each client, and a case in `messaging_test.cc`. They replace an expected failure that required the first option.

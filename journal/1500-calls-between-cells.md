# Calls between cells

## Problem

With [cells](1400-cells.md), the core sends a request to a gateway of its own region, and the phone may be in any cell: its home, the partner, or the cell of
a renewal. Without forwarding, a region's loss left every guest able to send but impossible to call. The limits were that no cost grows with the number of
cells, that a local call costs what it did, that an offline phone's answer needs no other cell, and that "not sent" stays true (P5).

## Where the link attaches

The gateway that gets a request from the core applies the SIP rules, absorbs copies, and answers. The other cell only runs its `Relay`: the link carries a message
as the phone gets it, and returns a send outcome. A phone's message for that core node crosses the other way before any rule, and enters the first gateway as if from a
proxy. So branches, pushed calls, CANCEL ordering and the core pool needed no change.

| Option | Why not |
|---|---|
| Plain SIP between gateways, as one more proxy hop | A second Via and Record-Route in every dialog, which would name the cell of an anonymous caller. A SIP response cannot say whether a copy was sent. |
| Trunks from every gateway to other cells' proxies | The connections and heartbeats that cells exist to bound |
| In-dialog requests always to the local pool | The shipped core accepts that, but a back-to-back user agent has the dialog only on its own node. It remains the fallback. |
| Learning which cell has a core node from the links | A worker would have to connect to all cells to place one address. The token names that cell instead. |

## Tokens

A token has two cell IDs: the flow's home, and the cell that served the phone (in a Via) or whose pool has the dialog (in a route set). A public token with two zeros
keeps its 27 bytes, and any other has 30. The return token had seven spare bits.

The first plan kept cell 0's private tokens unchanged too. Their length would then have told a callee whether an anonymous caller is in cell 0, because an
empty text has no block and one with cells has one. Hiding the IDs in the salt keeps the length, but shortens the MAC and needs a second trial
decryption. Instead all cells write the longer form once the map has two cells, so gateways must be upgraded before a second cell is added, which other cells' tokens require anyway.

## Ask before sending

Sending the message to each candidate in turn is simpler, and saves a guest one round trip. But then a partner that pauses after taking an offline phone's request makes its
outcome unknown, so the home's answer depends on another cell. It also sends the SIP of every sleeping app's call to another region. A query has neither problem.
The first copy still goes out without one, since it is nearly always right.

In virtual time, with 80 ms between cells (`cell_router_test.cc` asserts these bounds):

| Case | Until the phone has it, or the core its answer |
|---|---|
| Phone in another cell | One crossing, 40 ms |
| Offline phone | 430 after one round trip; under 2.2 s if the partner has just paused, and then at once |
| Guest, its home paused just before | Under 0.8 s; later three crossings, and one while the worker remembers the phone |
| Guest whose home has a stale flow | Five crossings if the home's proxies decline or doubt; otherwise under 0.7 s |
| One silent gateway of the phone's cell | Under 1.4 s |

## What the first version got wrong

1. **It refused at once when the home had been killed.** A refused connection shows the loss in milliseconds, but an idle phone moves only at its next keepalive. In
   the first test through Kamailio, a call 1 s after the kill got 503, 1.5 s before the callee was a guest. A pause had passed, because its request was under way. A BYE would have been lost for good.
   A request now waits while the loss is younger than a keepalive interval plus 5 s. After that, a new request had still waited 10 s at each of two gateways, as for a missing trunk; it now fails at once.
2. **It delivered messages twice:** 113 to 260 of 72,000 in `scenarios/regions/`, up to 10 s apart. The assumption was that two cells' copies are like two gateways', which
   the SIP layer absorbs. But the home kept retransmitting, and delivered when the guest returned. Cancelling the other copies is not enough when an acknowledgement is lost at a cut.
   One message ID for both cells fails twice: proxies route an acknowledgement by its sender instance, and the receiver files an ID under its deadline, which is in each cell's own time. Only the number is
   therefore shared. With that and the cancellation, the checker reports no violation in the kill, pause and cut scenarios. The price: a gateway's numbers are not ascending, so after the cluster time steps back, a phone
   can take a new message for a forgotten one until its clock has caught up.
3. **It waited 0.5 s for a home that had returned,** whose proxies keep hints and stale flows. Asking the others as soon as all likely proxies decline or doubt took
   the guests' p99 in `kill.toml` from 696 to 243 ms. It stays at 676 ms when the home is only cut off from phones, where no proxy doubts until a keepalive is overdue.
4. **It looked for a phone of a dead home only at the partner.** One that handshakes then takes the nearest region. The other regions are now asked too, but only after the partner has said no.
5. **An overloaded gateway refused the link's requests itself.** With 8% of a core and 24,000 requests/s, half of them over the link, it delivered about 950 a second. With its admitted fractions in the
   link's status, it delivers about 2,300. With only its own core's 12,000, it delivers about 3,000. One run each.

## Cost

One gateway worker for each cell, 5,000 messages/s each way in each cell, on four cores of an AMD EPYC VM with the generator; three runs each:

| | Cores per gateway | Added delay p50, ms |
|---|---|---|
| One cell | 0.32, 0.35, 0.38 | 1.5 to 1.7 |
| Two cells, all local | 0.35, 0.41, 0.42 | 1.8 to 2.7 |
| Two cells, every downlink message crosses | 0.46, 0.47, 0.47 | 3.3 to 5.2, beyond the crossing |

The runs with two cells put twice the load on the same cores, so the first difference overstates the cost. In a profile of the second row, the cell classes take 3.5% of the worker: a table
entry and a timer for each message. One cell bypasses them.

A link that goes from idle to 5,000 messages/s delays its first second by up to 0.34 s, which is TCP's slow start; p99 is then 8 to 16 ms. At 12,000 messages/s, that backlog reaches 4 MiB, and 4 to 9% of that second's
requests are refused. A worker of a full-size cell carries a small part of that, so the limit stayed.

An idle worker has up to three links in each direction, with a ping a second. Its links to other cells exist only while calls use them. With uniform calls among all cells, each
worker does hold one to each, which is the one cost that grows with their number: at most 63.

## Not solved

A phone that an earlier change of weights has moved is in neither its token's cell nor today's. Asking every cell of the region would find it, at a cost that grows with the cells for each offline phone.
A renewal also renews the registration, so this needs two changes within one call, or a registrar that challenges. It is a known issue.

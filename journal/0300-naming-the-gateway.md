# The phone names the gateway

**Problem.** Each proxy chose the gateway for its copy. In a zone partition the two choices differ, so both gateways delivered: 43 of 127
INVITEs reached the carrier twice. Entry 0153's redirection needs a proxy that reaches both. A proxy cannot tell a partition from dead zones.

| Option | Why not, or its cost |
|---|---|
| A quorum rule: a minority delivers nothing | With two zones dead, the third must serve |
| The copy names the other *proxy*, and gateways hold leases from both | Free of stale names. But when one proxy dies, its lease ends, and the survivor then needs promises from a majority of gateways: consensus on the takeover's path. Not built |
| The copy names a gateway; a proxy that lacks it refuses | Safe without clocks. After a gateway's crash or drain, each phone's first message costs a timeout, for up to 30 s |
| That, with a successor's name, used once the first is known to be dead | "Sent after the crash" needs the phone's clock, and a silent failure is never known. Not built |
| **The copy names a gateway and says how many copies exist. Another gateway delivers once it has all of them** | Chosen. Whoever has every copy knows that the named gateway has none |

Entries 0310 and 0311 have the cluster's side, with the measurements of refusal, diversion and what phones of 0.2.0 get.

## What made it small

- **Offering a gateway in the third zone.** With diversion, a message waits for a timeout only if its named gateway *and* one of its proxies are lost.
  If the gateway is in neither proxy's zone, no single zone's loss does that, and in a partition only the majority delivers.
- **No resend before the first timeout.** We first designed refusals per copy, attempt numbers and an index by sequence number, so that a phone could
  resend as soon as every copy was accounted for. A refusal arrives after 1 RTT, and the timeout after 1.5 RTT + 80 ms. That is not worth a
  table, so a proxy answers with its ordinary offer, and the immediate resends after RESYNC and UNAVAILABLE were removed. They had never been proof
  that the first copy was not delivered.

## Holes found later

| Found by | Hole | Fix |
|---|---|---|
| Reasoning | In a partition with 1% loss, a lost acknowledgement sends the retransmission to the minority, which diverts it | Quorum 0 through a minority or unknown proxy while another route offers the gateway |
| The simulator | That "other route" could be drained or paused, so the message expired | It must not be failing or unavailable |
| The simulator | A repair always had quorum 0, so a large message never completed at a new gateway | After a timeout, a repair follows the retransmission's rule |
| `model/gateway_name.pml` | A single copy is diverted and reordered; its repair, which is the whole of a two-fragment message, reaches the named gateway | A single copy is not repaired before its timeout |

## One extension

The same frames carry what prompt repair and fewer keepalive replies need. PHONE_STATUS names the phone's other route, so that a proxy alerts exactly
the affected phones and can repeat until they confirm. Its `quiet` flag asks for no reply; today only those confirmations set it. All three frames may
grow at their end. Negotiation is per proxy and needs no handshake: a proxy has the extension if its reply has an offer. A phone sends two copies only
to proxies that have replied, because one that ignored the name would deliver elsewhere.

**Cost.** A call that rings on the minority's core node fails, because new phones leave that side. Phones of 0.2.0 completed most such calls, by the
very retransmissions that cause duplicates.

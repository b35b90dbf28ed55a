# A zone partition: one execution, on the right side

**Problem.** When a zone is cut off from the others but not from the phones, a message's two copies reach two gateways and two core
nodes. A call also needs all its messages on one side. No node can tell the partition from two dead zones.

## Designs

- **Diversion.** The phone names one gateway in both copies. A proxy that lacks it diverts its copy to another, which delivers only if
  both proxies did. The named gateway is outside the zones of both routes, so only the larger side ever has it or both copies.
- **Refusal** (`alternatives/0311-refusal-without-diversion.patch`). Such a proxy drops its copy and sends an offer. The phone resends
  after its timeout; we did not build an immediate resend, which would still cost a round trip.
- **No change in the phone.** A proxy in a minority diverts everything, and its gateway delivers only what it gets twice. The larger side
  has normally acknowledged the message by then. The minority's route list starts with a proxy of the other side.

Calls placed from 5 s after the cut that failed, and in brackets that executed twice, of about 4,800 in each run of
`scenarios/partitions/zone*.toml`. Each entry is one run. The first two columns have the client of 0.2.0, and Kamailio files from before
a CANCEL was copied to unprobed nodes, which may explain some failures in the second.

| Variant | 701cdaf | No change in the phone | Diversion |
|---|---|---|---|
| 3 proxies | 388 (186) | 4 | 0 |
| 3 proxies, inbound; outbound | not run | 1; 2 (2) | 0; 0 |
| 9 proxies | 225 (143) | 2 | 0 |
| No core node in the zone, 3 proxies | 0 | 0 | 0 |
| The same with 9 proxies, in each of three directions | not run | 0 | 0 |

Refusal ran only without loss, with 3 proxies, and like diversion failed none of 1,359 calls. The two differ after a gateway's crash,
when idle phones still name it: the delay until ringing was 461 ms at p99 with refusal, and 19 ms with diversion.

We ship diversion, and the third design for phones that name no gateway. That costs them one retransmission when a single proxy is left:
in `faults/gateway-and-two-proxies.toml`, their slowest takeover rose from 3.1 to 4.1 s.

**What diversion loses.** Calls in progress on the isolated core node fail as if it had died: 63 to 85 of all calls fail in a run. Older
phones retransmit on every route, reach that node again, and lose only 3 to 16. A request in flight at the cut can still execute twice (0 to 3 a run).

## What went wrong

- **With the other side second in the minority's list,** older phones stayed near the minority: 12 and 27 later calls failed, with 3 and 9 proxies.
- **Messages for the isolated node time out on every route.** Phones took that for failed routes, and sent new requests through the minority
  25 s after the cut. The gateway now answers with an ACK of no message.
- **Retransmissions of the first 2.5 s reach the minority** through the third route, and a re-INVITE then ran on a substitute node that its
  response could not reach: 1 to 4 calls a run. Making the proxy hold every such retransmission until it came twice removed most, but took
  5.1 s with two dead proxies, beyond P2. Now a gateway that has just lost most proxies holds only requests whose node it cannot reach, for 3 s.
- **Offering a joining gateway at once** failed 5 of 400 takeover seeds: until its deadline range begins, both copies are diverted, so the
  loss of either proxy costs a timeout.
- **Phones kept a substitute gateway** until their next keepalive reply. A message that names another than the first offer now gets an offer.

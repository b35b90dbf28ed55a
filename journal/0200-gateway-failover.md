# Gateway failover at the core

## Problem

With the documented Kamailio set-up, stopping one of two gateways failed every incoming call (B1). A
core sends five kinds of message to a gateway: initial requests, in-dialog requests, ACK, CANCEL and
responses. Kamailio's usual tools move only the first two. We read tm's source (5.6.3) for the rest:

- A response goes to its request's connection, or to that IP address (`init_rb`), whatever happened
  since. So a call that rings when the caller's gateway dies can never be answered.
- A CANCEL, and the ACK of a failure, go where their branch went.
- On TCP nothing is retransmitted. A failure route can try again, but with a new branch, so a request
  that a paused gateway delivers late executes twice.

## The selector

| Option | Why not |
|---|---|
| DNS failover, or the dispatcher in a failure route | The three points above |
| `onsend_route`, copying responses to a live gateway | It sees neither tm's own responses nor its retransmissions. |
| A second, stateless SIP hop over UDP in both directions | A request that the local socket drops is lost, because the gateway has delivered it on TCP and absorbs its copies. |
| **That hop towards the gateways only** | Chosen |

The first three were rejected from the source, not built. In the fourth, tm sends everything for
phones to a UDP socket of its own node, where a script picks a gateway and sends the bytes on
unchanged. `set_source_address()` makes tm believe that requests came from there. tm then retransmits
with the same branch, the script counts transmissions, and the nth goes to the nth gateway. So a
message leaves a silent gateway after 0.5 s, before any probe has failed.

The first 100 and the first 503 are hidden from tm. That covers a gateway that dies after its 100, at
the cost of a second copy for a phone that takes over 0.5 s to respond.

## Where the gateways run

- **(a)** Two on each core host, sharing 127.0.0.1:5070 with `SO_REUSEPORT`
  (`alternatives/0200-gateways-on-core-hosts.patch`). It keeps the selector's retransmissions.
- **(b)** On their own hosts, with the dispatcher and probes.

`alternatives/0200-gateway-faults.toml` runs 71,647 calls at 2,000/s through six gateways and three
core nodes. It kills one gateway, and pauses two in turn for 12 s. Three alternating runs on 32 cores:

| | (a) | (b) |
|---|---|---|
| Failed calls at the kill | 0, 0, 0 | 0, 0, 0 |
| Longest delay until ringing at the kill | 369, 465, 406 ms | 472, 501, 260 ms |
| Failed calls in the pauses | 280, 4,765, 311 | 0, 0, 0 |
| Of those, established ones | 0, 3, 0 | |
| Longest delay from 3 s after a fault | 1.5, 8.1, 1.5 s | 41, 16, 18 ms |
| Median delay | 2.8, 2.6, 2.7 ms | 2.8, 2.7, 2.7 ms |
| CPU time of the whole machine | 958, 939, 928 s | 966, 949, 950 s |

We chose (b). Behind one address, a hung gateway keeps the core's connection and its share of new
ones, and no probe can select its sibling. (a) would need a watchdog that kills it, and still could
not route around a host that is cut off from some proxies. We expected the local hop to be faster, but
one machine cannot show that: both designs crossed only loopback and veth.

In both, a call whose *uplink* hashes to a paused gateway waits up to 3.5 s, until the proxies close
that trunk and the phone retransmits.

## What went wrong

- **One selector process,** to keep messages in order. It carried three nodes' load, but saturated
  when one of them died: the delay until ringing levelled off at 1.5 s, and 3,129 calls on healthy
  nodes failed, most because a final response to BYE or CANCEL never arrived. We first blamed the
  shared machine. With four processes none failed, and the slowest rang after 57 ms. The gateway now
  also repeats such a request.
- **The default send socket** was the selector's, so voicemail's responses went to a gateway.
- **Probes alone** left a killed gateway in use for up to 2.5 s, which costs a retransmission each
  time. The selector now skips a gateway to which it has no connection.
- **A gateway cancelled calls that were ringing.** After a 5 s pause it had no acknowledgement for 8
  INVITEs that the phones had answered through another. It now cancels only once the core has
  acknowledged its 430.
- **A CANCEL got 481** when its INVITE's node had just gone into maintenance. A gateway without that
  transaction picks another node, which now copies the CANCEL to the others. At first the copy
  skipped a node in maintenance, which also refused its peers' probes; a fast machine hid that.
- **A core node that resumed after 20 s** got new calls at once, and 570 went to voicemail after about
  1 s. Kamailio corrects its tick counter only every few seconds, so we believe that its timers jumped.
  Gateways now wait 7 s, and the next run had none; it also had the four selector processes.
- **The From check** skipped requests with a To tag, which a phone can invent. An independent check
  found that, and that one identity could fill the shared memory.

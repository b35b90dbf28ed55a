# Transactions across UDP, TCP and the flow

## Problem

Agent and gateway were a stateless proxy, which RFC 3261 section 16.1 does not allow between UDP and TCP.
`tests/integration/calls/test_sip_transactions.py` shows the result on aa7a684. After a 2 s access outage, every
retransmission of a MESSAGE reached the TCP side, in both directions. After 12 s, a 486 and a CANCEL from a TCP core
were lost for good, so one caller never got a final response and one phone kept ringing.

## Where the state can live

The first plan was the textbook one: a server and a client transaction in each half, with the flow as a reliable
transport between them. It fails at the gateway. The core picks a gateway for a request, and a hash of the endpoint
picks the one for the phone's response; on UDP the kernel picks the worker. A gateway that ran timer B would answer 408
for calls that ring.

| Option | Verdict |
|---|---|
| Route each response to the worker that has the transaction | Rejected: routing would need the state, and a dead gateway would take its ringing calls with it |
| Share transaction state between gateways | Rejected: a replicated write per request, on the path of every call |
| **The agent runs every timer, because it sees every message. The gateway only remembers what it sent** | Chosen |

`sip::TransactionLayer` is both, with a role. The parts are the same: a sender that keeps one copy on the flow, and a
table that recognizes copies. The agent's repetition is end to end, so it also repairs a loss on a UDP hop to the core,
and a response that died with a gateway. The gateway therefore forwards copies to a UDP core, and absorbs them before
a TCP core.

P5 shaped one rule. A gateway may acknowledge an absorbed copy only if the core's TCP acknowledged the first, so a
copy of a queued or unconfirmed request is neither forwarded nor acknowledged.

## A copy after a gateway's crash or pause

A gateway sends a request and dies before the phone learns of it. No other gateway can know whether it was sent.

| Option | Cost |
|---|---|
| Mark retransmissions, and refuse one that comes to a new gateway | Every request in flight at a crash fails, sent or not. P5 promises the resend |
| Write the request's ID to a second gateway or the stores before sending it | A round trip and a write per request (P7). It only moves the gap: a crash between the write and the send loses the request |
| **Make the copy indistinguishable from a SIP retransmission** | The core must remember the transaction |

Only the core knows what it executed, so we chose the last. It needs four things: the branch is a function of the
request; the plan gives all gateways one sent-by; the core node is a function of the endpoint (0141); and the shipped
Kamailio configuration keeps transactions. Three rules keep late first copies away: a paused gateway discards its
trunks' input, nothing is written after its deadline, and a gateway that loses the core resets its stalled connections
if another gateway exists. Without the reset, the kernel delivered the first copy when the partition healed
(`test_requests_leave_a_gateway_that_is_cut_off_from_the_core`).

**What remains.** A request whose final response had not reached the agent when its gateway failed executes twice if
the core forgets transactions on TCP at once, if the gateways advertise different addresses, or if the phone's core
node changed at the same time. Towards a phone behind an agent nothing executes twice unless the agent restarts, even
if the core retries with a new branch.

## A second branch for a new call

A core that retries through another gateway usually makes a new branch. We first wanted to mirror all responses to both
branches, since the agent cannot know which one the core still has. But the core cancels the branch that it gave up, and
that CANCEL would end the live call; ignoring it would leave the phone ringing in the opposite case. So a second branch
of a new call gets 482, and only other requests get a mirrored final response.

## Wrong guess: a gateway may cancel an INVITE that timed out

At 2,000 calls/s, a 5 s pause of one gateway ended 8 ringing calls with 487. Their acknowledgements were lost with its
trunks, while their 180 reached the core through another gateway. Only the core knows whether such a call is over. With
several gateways, the 430 now has a fixed To tag, and whichever gateway gets its ACK turns that into the CANCEL.

## Smaller decisions

- The flow is unordered, so after an outage a CANCEL can overtake its INVITE. The sender holds it, and the receiver
  answers 487 to an INVITE whose CANCEL it has seen, which covers two gateways.
- The agent's timeout is 504 at 30 s. A 408 ends an established call, and RFC 4320 forbids it outside INVITE.
- A silent phone gets 480 from a timer, not from ICMP. With `IP_RECVERR`, the error would fail the socket's next send to
  any peer, and a timer also covers a half-open TCP connection.
- When no core node is reachable, the phone's 503 comes at the message's deadline. Any earlier, and another gateway
  could still deliver a retransmission of a request that the phone was told had failed.

## Cost

The gateway parses each message once more, and copies a downlink message until it is acknowledged. In one profile at
6,000 messages/s, the layer's functions and tables had 9% of a worker's user-space samples, without the parse. The
machine was overloaded and the run invalid, so that is only an indication.

On 32 cores at 6,300 messages/s, three alternating runs gave the gateway 0.44 to 0.46 cores, against 0.30 to 0.33 on
aa7a684. That includes redundant delivery and the stricter parser; we did not separate them.

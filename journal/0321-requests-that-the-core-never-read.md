# Requests that the core never read

## Problem

The gateway acknowledges a message when the core's TCP has. A core that closes a connection discards its unread input.
guarantees.md left that to SIP's retransmission, but the gateway absorbed the retransmission of any method that is not
idempotent, and an application on the library, told that its transport is reliable, never made one.

## Options

Only the core knows what it read, so every option risks either a loss or a second copy.

| Option | Verdict |
|---|---|
| Acknowledge a request only with its response | Rejected: the response may pass another gateway, an ACK has none, and the flow's timeout would include the callee's time |
| The gateway keeps each request until a later one on its connection is answered, and resends after a reset | Rejected: it would serve old libraries too, but P5 allows a second copy only after a timeout, and it costs a copy of every request |
| **Forward the next SIP retransmission once after each lost connection, unless any response was seen** | Chosen. The copy has the same branch and goes to the same node, as after a gateway's crash (0140) |

The gateway counts lost connections per node, not per connection. A copy can therefore be forwarded needlessly, while its
transaction is still open at the core. Knowing the connection would have changed the transport's interface for that alone.

The libraries repeat a request themselves unless its Via says UDP. They use 5 s, not T1: these losses are rare, whereas
a slow core is common, and T1 would send each of its requests four times in 4 s. They stop after `SEND_FAILED`, because
the application may then have tried something else.

## Result

One phone sent 2,000 MESSAGEs at 200/s. Each second, the core stopped reading for 0.2 s and then closed its connections.
One run each:

| Never read | 701cdaf | Now | Read twice, now |
|---|---|---|---|
| Agent, phone on TCP | 409 | 0 | 0 |
| Library | 401 | 29 | 0 |

A second run explained the library's rest: 32 requests were never read, exactly the 32 whose send failed because the
core's TCP had not acknowledged them before the reset. No acknowledged request was lost. The gateway could deliver the
flow's next retransmission instead, but I8 forbids one process to write a message twice.

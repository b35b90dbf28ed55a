# Where the SIP routing state lives

## Problem

Registrations, dialogs and ringing transactions must survive a takeover, a renewal and an agent
restart (I10), and any gateway worker must handle any message. Phones are untrusted, and so is the
remote party of a call, who writes the Request-URI and the Via that an agent routes by.

## Parser

We wrote a parser that keeps views, and an editor that splices. A library that parses into objects
and serializes again cannot promise byte-for-byte headers; we did not measure one.

Accepting bare LF as a line end was the first plan, for hand-written messages. It is unsafe: if we
end the headers at `\n\n` and the core does not, our "body" holds a `P-Asserted-Identity` that the
core believes. Splitting only at CRLF has the mirrored fault. So the parser splits at LF, to be able
to answer, and answers 400 with the cause. A repeated Content-Length is refused for the same reason:
all phones of a worker share one TCP stream to the core.

## Gateway

| State | Options | Choice |
|---|---|---|
| Where a phone's response goes | The next Via, as in a plain stateless proxy: the phone would select the address. A transaction table: the response can reach another worker or gateway. | A return token in our Via: source address, sent-by port and worker index, authenticated together with the endpoint and the core's branch. |
| Branch | A keyed hash changes at a key rotation, and a CANCEL would miss its INVITE. A hash of the Via alone lets a phone cancel another's call by copying its Via. | SHA-256 of endpoint, sent-by, branch, Call-ID and CSeq number. |
| Recognizing the ACK of our 480 | A fixed To-tag prefix was the first idea. The core relays the 480 to a caller behind the same gateway, whose ACK would then be absorbed too. | The To tag is the transaction hash, which differs on every hop. |

A response to a request that came on a TCP connection should return on it, but the proxy selects
the worker by endpoint. Workers therefore pass such a response to the connection's owner as a
message, through a bounded queue. Only if that connection is gone, or on another gateway, is one
opened to the sent-by port.

## Agent

After a restart the agent does not know where its phone is, and an idle phone stays silent until it
registers again. A state file would need a writable directory for each agent. Instead the unique
Contact host contains the original one, `127.0.0.1.LABEL.invalid`. LABEL is a keyed hash of host and
port, so a caller cannot edit the port to reach another local service. Its key comes from identity,
device name and listen address, not from the private key, so that a new certificate keeps the
Contact. The cost: someone who knows the device name can compute labels. The agent therefore follows
an address in a message only while it knows no socket of the phone, and only to an allowed IP.

## A TCP phone and a UDP core

One lost datagram loses the request. The gateway could retransmit without using the radio, but the
response that stops its timer may arrive at another worker or gateway. The agent sees every
response, so it runs timers A, E and G. They start when the flow has acknowledged the previous copy:
started at submission, they would add duplicates during every slow takeover or 64 KiB transfer.

## Wrong guess: a stateless gateway can stop at any time

A test restarted the gateway while a call rang, with Kamailio on TCP, and the caller never got the
200. Debian's configuration calls `force_rport()` and `set_reply_no_connect()`, so Kamailio sent it
to the source port of the dead connection instead of the Via's port. No gateway can repair that
after a crash. The manual now tells operators to remove both calls; the test runs that configuration
on TCP, and the unchanged one on UDP.

The same dependency made our drain wrong: it ended after 500 ms without messages, although a call
can ring silently for a minute. Each worker now remembers the INVITEs between their provisional and
final responses, and a drain waits for them. Counting from the request would not work, because on
UDP the responses can arrive at another worker.

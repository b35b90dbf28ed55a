# Confirming delivery to a core on TCP

## Problem

P5 lets the gateway acknowledge a message only after the core's TCP has. A core answers many
requests at once, so Linux puts its socket into delayed-ACK mode. A message that gets no immediate
answer (ACK, BYE, any response) is then acknowledged about 40 ms late. On a 50 ms path that makes
the phone's round-trip time bimodal, which causes spurious retransmissions or a slower takeover.

## Options

`alternatives/0061-tcp-ack-delay.py`, loopback, 100 messages each, on a busy 2-core machine:

| How the message is written | Median until acknowledged | Maximum |
|---|---|---|
| One segment | 43.96 ms | 51.82 ms |
| The message, then a CRLF | 0.03 ms | 20.30 ms |
| The message, with its last byte in a second segment | 0.03 ms | 0.16 ms |

`TCP_QUICKACK` would have to be set by the core. A second small segment makes Linux acknowledge as
soon as the application has read it. The CRLF is legal, but visible to the core's parser, and two
of them are a ping. Splitting changes no byte of the stream, so we chose it. It costs one more
`send` for each batch, not for each message. A core on another kernel may still delay its ACK, which
costs time but not correctness.

The gateway learns of the ACK by polling `SIOCOUTQ`: after 0.5 ms, then at a quarter of the time
without progress, up to 20 ms, and only while something is unacknowledged. `SOF_TIMESTAMPING_TX_ACK`
would avoid the polling, but needs an error-queue read for each write; we did not build it.

## A broken connection

Unacknowledged messages are neither confirmed nor sent again. The core may have read them, and I8
allows a duplicate only when a gateway fails. Messages that arrive while there is no connection wait
for up to the send timeout.

## One phone could close everyone's connection

We sent 20 odd messages from a phone to Kamailio 5.6 through a gateway on TCP. Eleven made Kamailio
close the connection that all phones of the worker share. Stricter validation was the first idea,
but four of the eleven are valid SIP (punctuation in header names, a folded Content-Length), so it
would mean copying each core's parser. Kamailio's `tcp_script_mode=1` keeps the connection open
after a parse error, and the manual now requires it. Framing is the exception, so agent and gateway
rewrite a folded Content-Length. The gateway also reconnects at once now, instead of after 200 ms.

Not built: moving the endpoints that sent shortly before repeated closes to a second connection. It
would protect any core, but the busiest phones would always be suspected.

## A gateway cut off from the core

Our first version kept attracting messages while it could not deliver them. With one of two gateways
isolated from the core for 7 s, `sigedge-load` found 166 uplink messages that took 5 to 13 s or timed
out. A worker now tells the proxies after 1.5 s without a connection or without any acknowledgement,
and they rank it last. TCP's backoff added 6 s after the network healed, so a stalled connection is
replaced after 10 s instead of 32 s.

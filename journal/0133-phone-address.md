# Telling the core the phone's address

## Problem

The core sees only gateways' addresses, but needs the phone's for fraud checks and emergency calls. A
phone must not be able to forge it, and a callee must never see it.

## Options

| Carrier | Problem |
|---|---|
| `received` in the phone's Via, as a plain edge proxy does | The callee gets every Via. |
| A header in every request | We can remove it toward our phones, but an existing core would relay it to outside callees from the day of the upgrade. |
| A header in REGISTER | Ends at the core. It is as old as the registration. |

We add it to REGISTER, and to every request if the operator states that the core removes it. The proxy
reports the flow's validated path, not a datagram's source, which anyone who captures a datagram could
choose.

## Wrong guess

We first omitted the header when no path was validated, and expected that to be rare. An application
queues its REGISTER before its flow exists, so 8 of 8 first registrations had no address. The gateway
now leaves such a request unacknowledged, and forwards its retransmission. Holding it in the proxy
until validation would be quicker, but proxies do not read SIP, and would delay every cold takeover.

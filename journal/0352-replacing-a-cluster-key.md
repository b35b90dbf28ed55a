# Replacing a cluster key

## Problem

`key remove` left resident flows working, and broke every registration until its next refresh. The
response to a stolen proxy therefore kept the attacker in and the phones out.

## Options for registrations

| Option | Verdict |
|---|---|
| The gateway registers for the phone | It keeps no Contact, and most cores would challenge it. |
| Tell the application to register | An unmodified softphone cannot be told, and every app would need new code. |
| **The session repeats the latest REGISTER** | Built. It covers the agent and the C and Java libraries. It uses another Call-ID, because a higher CSeq would make the registrar reject the application's next refresh. It keeps the requested expiry: the remaining time could overtake a refresh and shorten the binding. |
| **Remove the key from the proxies first** | Built, as `key retire`. A proxy never had the token key, so its theft need not end any registration. This also covers released and sleeping phones. |

## A wrong first design

At first, proxies asked for renewals as soon as another key was active. An existing test then counted
a second handshake. The design was also wrong by itself: activation reaches hosts one at a time, so
phones would register through gateways that still wrote the old tokens, and would not be asked again.
`key deprecate` is therefore a step of its own, after every node has activated.

## Measurements

A local cluster with default settings, 6 new agents and 6 of 0.2.0, from `key retire` to the new flow,
one run each:

| Proxy's behaviour | New agents | Agents of 0.2.0 |
|---|---|---|
| RENEW in reply to any authentic datagram | 0.3 to 0.5 s | None in 130 s |
| No reply at all to an old phone | 0.3 s | 68 to 102 s |

Old phones do skip RENEW, which was the first suspect. The cause was the resync that answered their
discovery datagram, and restarted their silence timeout. An excluded proxy that still runs with the old
key answers them too, so the response must take it off the network.

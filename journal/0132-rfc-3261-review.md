# Agent and gateway against RFC 3261

## Problem

Ordinary phones failed in four unrelated ways, so we went through sections 7, 16, 18 and 19.1.4 instead
of fixing only those. `docs/sip.md` lists the differences that remain on purpose.

| Section | Rule | In 0.1.0 |
|---|---|---|
| 7.2 | The reason phrase may be empty | A missing space was forwarded, and Kamailio refused it |
| 7.3.1, 18.3 | Content-Length frames a stream | Two equal ones closed the connection |
| 7.5 | Empty lines may precede a message | Spaces and zero bytes between messages spoiled the next one |
| 16.3 step 5 | Proxy-Require | Ignored |
| 16.4 | A strict router's Request-URI; `maddr` in a Route | Ignored |
| 16.6 step 6 | A strict next hop | Ignored |
| 16.7 step 6 | 503 is not forwarded | Forwarded |
| 18.2.2 | Without `rport`, UDP responses go to the sent-by port | Went to the source port |
| 18.2.2 | After a lost connection, connect to the sent-by port | The agent dropped the response |
| 19.1.4 | Escapes are equal to their characters; hosts ignore case | Compared as bytes |

## Choices

**Sent-by port or source port.** The RFC says the first, and Kamailio's stock `force_rport()` the
second, which is right behind a NAT such as a container's. Sending to both would serve everyone, but
doubles each response and sends to a port that may be another program's. We follow the RFC unless the
Via shows that the phone does not know its address.

**Strict next hop.** Applied to every request, it would turn an outbound proxy typed without `lr` into
the Request-URI, and Kamailio's stock configuration then deletes the Route that holds the real target.
It applies only inside dialogs.

**Transfer to a Contact.** Replacing the Contact's host with the gateway's makes it routable by any
core, but an old gateway would not restore it, and a core that compares it with the registered Contact
would see a difference. A URI parameter changes neither. Wrong guess: we expected Debian's stock
configuration to relay the rewritten request. Without `WITH_AUTH` it answers 403 to every foreign host,
so the shipped configuration has a rule for the parameter.

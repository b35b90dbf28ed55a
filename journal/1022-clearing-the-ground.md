# What went with the releases before 0.4.0

**Problem.** Every rule of the uplink existed twice: for fragments that name a gateway, and for those of phones before 0.3.0, which
needed a second hash, redirection between proxies, a count of live trunks and a second kind of diversion.

**Deleted.** Version 1 of the trunk protocol; REDIRECTED_FRAME; the selection for unnamed fragments; Via tokens without a list tag, and the
versions of SIP tokens; `accept_unsigned_dialogs` and four branches for 0.3.0 in the Kamailio script.

**What looked deletable, and was not.**

| Item | Why it stays |
|---|---|
| A fragment without GATEWAY_NAME | The protocol of 0.4.0 makes the frame optional. It is now one constant: name 0, quorum 1. Two such copies can reach two gateways whenever their proxies' offers differ. |
| Extension 0x02, the count of live trunks | Without it, a gateway of 0.4.0 takes the proxy for one of 0.1.0 and ignores its proxy count, so that it can say "unreachable" falsely. It is sent as 0, which never attracts a redirection. |
| Extension 0x0a | Without it, that gateway accepts one proxy's second diversion as a quorum. |
| `sip_token_version` in a gateway's registration | Without it, that gateway issues no private tokens, and anonymous calls would carry the permanent one. |
| The high bit of a return token's worker index | Without it, that gateway can accept the token without its list tag. |
| `Max-Forwards: 0` in the report of a new certificate | Its comment named 0.1.0, but a unit test showed that it also stops the request at any proxy that ignores Proxy-Require. |
| Private tokens of 0.2.0 | Dialogs store them. |

One deletion was nearly wrong. The script appended defaults to a change from 0.3.0, and `-bound` to those defaults. Removing only the
defaults would have appended `-bound` to the request of every current change.

# What the core copies, follows and passes on

## Problem

Journal 0130 made the gateway agree with Kamailio's parser, and treated Kamailio's script as trusted.
Through that script, any phone could speak as any user, and any host could stop all delivery. So we
listed every place where it acts on a message's text.

## Bytes that it writes to a stream

| Place | Was | Now |
|---|---|---|
| The copy of an unmatched CANCEL | TCP, with Content-Length but no body | One whole datagram |
| A request for an unknown user, to another node | TCP, so a server's `Content_Length` could split it | UDP, and that header is refused |
| The selector, to a gateway | Any local sender's bytes, unchanged. A legal datagram without Content-Length closed the connection. | Only this node's. It writes the true Content-Length first, and drops a section with a hidden empty line. |
| A response without a transaction | Forwarded from any host | Dropped |
| Replication | JSON | Requests that the script writes, with `Content-Length: 0` before any phone's text |
| tm, to a server on TCP | tm corrects the length | The same, after the framing check |

The gateway now also closes a connection instead of skipping a body over 4 MiB. It cannot do more: a
false length below that is indistinguishable from a true one.

## Next hops that it takes from a message

| Place | Rule |
|---|---|
| The second Via of a response | No longer used |
| The first Via of a request | A phone's responses go to the selector, a server's to its source IP address. |
| Route or Request-URI in a dialog | A listed server with a signed Contact, or the selector |
| An initial Request-URI | A listed server only for a call that its set could get, or with a signature for the dialog in Replaces |
| `edge` in a Request-URI | The gateway verifies the token, and ignores it after a Path. |
| Path | The gateway writes it. Its host is ignored. |
| A request to read the log | Answered on its own connection |
| `Sigedge-Worker` | Only from the host of a connected gateway, and never in a phone's request |

## Headers that a server trusts

| Header | Rule |
|---|---|
| P-Asserted-Identity, Remote-Party-ID, Path, `Sigedge-*`, network headers | The gateway removes a phone's. |
| Diversion, History-Info, P-Charge-Info, Referred-By | The gateway passes only the sender's identity. |
| From | Checked or replaced. A quoted tag is refused, and parameters such as `verstat` are removed. |
| Request-URI parameters (`tgrp`, `rn`, `target`) | Removed from a request to a set |
| Any other, such as a vendor's `X-` header | The script has an allow list. The gateway cannot, because it does not know the core's extensions. |
| To, a display name, the headers of a response | Still the phone's; kamailio.md says so. |
| The push request | To is the binding's user. The body is the Call-ID only if that is plain text. |

## Invented dialogs

| Option | Verdict |
|---|---|
| The dialog module | A dialog must outlive its node, so it would need replication too. |
| A MAC of the Call-ID in Record-Route | One real call yields a Route that is valid for any To tag and Request-URI, such as `*72...`. Binding the Contact too would break a target refresh, since a route set never changes. |
| **A MAC in the server's Contact** | Covers Call-ID, the server's tag, user, host and usage, and is renewed with each Contact. |

The first two were rejected on paper. Between phones nothing is signed, because a token's holder may
send initial requests too. HMAC needs `crypto.so`, which Debian has in `kamailio-tls-modules`.

## The log

Kamailio's parsers quote the rest of a message in their errors. The script now parses each message
once with the log level lowered, and refuses it on failure. Errors in the headers up to CSeq precede the
script. The gateway keeps phones from causing those, but a server still can. Silencing the whole core
module would also hide out-of-memory and connection errors, so we left that to journal 0348.

## Fuzzing

`test_mutated_message_affects_no_other` sends mutants of six kinds of message, from a phone and from a
carrier, through two nodes and two gateways. It found the log entries above, a Contact without a URI
that reached the signing code, and that a phone's response that matched no transaction was still
forwarded statelessly. The last run, of 14,400 mutants, found nothing. At CI's 25 mutants a kind, only
two of its twelve cases failed on 0.2.0, so the examples have tests of their own.

# Agreeing with the core's parser

## Problem

Phones share the gateway's TCP connections, and the core believes what arrives on them. Release 0.1.0
forwarded headers byte for byte, and its fuzzer compared our framer with our own parser. Kamailio
5.6.3 read some of those messages differently: a body became a second request with a forged identity,
and one phone answered another's transaction.

## What Kamailio does

We read `tcp_read.c` and the parsers of 5.6.3 before designing anything.

| Behaviour | Effect | Found by |
|---|---|---|
| The framer takes `Content_Length`, or `l:` on a continuation line, and uses the first match | Request smuggling, or loss of the following messages | Report |
| The last `branch` wins | Answering another transaction | Report |
| `register` is executed as REGISTER | We did not replace its Path, so a phone chose its own | Reading |
| A start line `MSRP ...` and a line that starts with `-` switch the framer to MSRP | It consumes the following messages | Reading |
| KDMQ is its replication protocol, and gateways' addresses are trusted | Depends on the configuration | Reading |
| A parse error before From, To, Call-ID and CSeq closes the connection without `tcp_script_mode`; one before our identity hides it. Legal names such as `X!` and a bad Retry-After cause one | Shared fate | Reading |
| `SIP/2.0 200` without a following space is such an error | The same | Fuzzer |
| A comma inside a quoted Via parameter ends the header | The same | Fuzzer |

Two more need no parser: a phone's 503 marks the gateway as unavailable, and our own 400 copied an
outside party's folded header onto the shared connection.

## Options

| Option | Verdict |
|---|---|
| Write Content-Length first | Stops the two reported inputs, and nothing else in the table. Kept as a second defence: it precedes every extension header. |
| Parse into objects and print them again | Canonical by construction, but every message pays for it, and it needs a grammar for each header. |
| Rewrite only a message that is not canonical, and check a stricter grammar for what the core parses at once | Chosen. The usual message is still edited in one pass. |

A legal header that Kamailio cannot parse could be refused, removed or moved. RFC 3261 section 16.3
forbids the first two. Moved to the end, it fails only its own message.

## Authenticating the Via list

Hiding the Vias in an encrypted token is the simplest, but a gateway of 0.1.0 could not restore them,
and a response may pass any gateway. So a second parameter holds a tag over the list. Stacks print
Vias again, so the tag covers a form without letter case, parameter order, default ports or IPv6
notation. Parameters of equal name keep their order. The method is not covered: some phones build a
487 from the CANCEL's Via.

A phone could delete the new parameter and present the rest as an old token. The old token therefore
has a flag under its own tag. The transport byte was the first idea for it, but 0.1.0 reads any value
other than 1 as UDP. The top bit of the worker index works, because 0.1.0 reduces it modulo the worker
count. Unflagged tokens are accepted for 10 minutes after a start or after the last old gateway has
left. A token that a phone kept from before the upgrade works in those windows, until its key is removed.

## The other direction

Kamailio corrects the first Content-Length that its parser finds, and relays the others. Our framer
now uses the first valid one, and ends the header section at a lone CR, as that parser does. The
message is then rejected and the connection stays. Taking the largest value would let an outside
party consume other calls' messages.

## Fuzzer

`test_sip_differential.py` sends mutants through a real cluster to a Kamailio without
`tcp_script_mode`, and from outside through Kamailio to a phone. All three tests fail on 0.1.0 within
1,000 mutants. About 30% of a phone's mutants are forwarded. The first 1,000 found nothing in the new
code; 15,000 found the two last rows above, so CI's short run guards against regressions but is no
search.
After the fixes, 15,000 mutants in each test found nothing.

## Cost

`alternatives/0062-sip-rules-timing.cc`, a 791-byte INVITE, clang at -O1 on a loaded 2-core machine,
three alternating runs. The figures include the changes of 0131 and 0132.

| Rules | 0.1.0 | Now |
|---|---|---|
| Uplink | 2.2 to 3.1 us | 4.1 to 4.6 us |
| Downlink | 2.3 to 2.7 us | 4.0 to 4.4 us |

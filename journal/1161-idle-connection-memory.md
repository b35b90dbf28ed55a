# Under 10 kB for an idle TLS connection

**Problem.** An idle connection costs 22 kB in HAProxy and 42 kB in Kamailio, although both release OpenSSL's buffers. The goal was 10.

| Option | Verdict |
|---|---|
| Keep OpenSSL's session | Not built. HAProxy keeps little else, and is at 22 kB |
| Kernel TLS | Not built. It needs a module that containers often lack, moves the memory instead of saving it, and Debian 12's kernel cannot update keys |
| Another TLS library | Not built. A second certificate parser and verifier to trust |
| **OpenSSL for the handshake, and then only the keys** | Chosen: 150 lines on the AEAD that flows use. An idle client costs 1.9 kB in the listener, and 0.4 kB in a gateway |

The record layer is framing, not a primitive: a header, a nonce from a counter, KeyUpdate, and alerts. It limits clients to AES-128-GCM, which
RFC 8446 and RFC 9325 require. It refuses renegotiation, and a KeyUpdate that shares its record or spans two. OpenSSL, Mbed TLS and BoringSSL clients pass, with padding, key updates and 512-byte records.

The rest follows the same rule: nothing exists between messages. The SIP framer and the socket's queue free their buffers. A wslay context has 8 kB, so it lives only
while a message is incomplete. wslay does not say when that is, so the framer adds up the sizes of the frames that it reports. An endpoint's transaction state is freed with its last transaction.

## Tickets without certificates

OpenSSL puts the client's certificate in a ticket, and parses it again when it issues or accepts one. The listener replaces the session's fields first,
and stores the identity itself. The first attempt used `SSL_set_session()`, which resets the connection's state: "cipher operation failed". Decoding into the live session works.
TLS 1.2 keeps the certificate, because no function copies its extended-master-secret flag.

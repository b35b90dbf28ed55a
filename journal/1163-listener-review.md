# A review of the listener

**Problem.** The listener had only the tests that were written with it. This review read its code against RFC 8446 (sections 4.6.3 to 6) and
RFC 9325 (section 4.4), and tried each suspicion with scripted clients on a local cluster with the shipped core.

## Fixed

| Finding | How it showed | Fix |
|---|---|---|
| A callee got the caller's digest credentials | An ACK repeats those of its INVITE, and the core removed only those that it had checked. The callee of an anonymous call read the user's name, and a digest against which passwords can be guessed | The core removes both headers from every message of a client without a certificate. Such a client can therefore answer no challenge from behind the core |
| A revoked user could register | `To: <sip:alice:x@…>` and `<sip:alice;x@…;user=phone>` are Alice to Kamailio, and other addresses to the revocations. Both got 200. Escapes, letter case, `sips:` and a port were refused | 400. Removing the suffix would assert the wrong user to a core that keeps it |
| A revoked user could send requests | A connection with two accounts registered the valid one, and sent with the other's From and password. The core asserted the revoked identity | 403 for an initial request with a revoked From. The first version checked every message, and would have dropped a callee's answer to a call that was forwarded from a revoked user |
| A CANCEL missed its INVITE | A REGISTER between them changed the connection's latest instance, so the CANCEL left from another endpoint, with another branch. The callee rang on | A CANCEL or ACK goes to the endpoint whose transaction table has the INVITE |
| A request right after the handshake was lost | With Finished, a MESSAGE and FIN sent together, 1 of 5 arrived: the close was handled while the last step waited in the queue | Reading pauses while a step other than the first waits |
| A client with a certificate could register 31 instances, not 32 | Its endpoint without an instance counted | It no longer counts |
| `allowed_origins = []` allowed every origin | An empty list selected the default | A configuration error |
| A corrupt or oversized record got close_notify | The client saw an orderly end after its data had been discarded | The fatal alert of RFC 8446 |
| TLS 1.2 had no usage limit | By reading | The connection closes within 10 s of its 2^24th record, against a limit of 2^24.5. TLS 1.3 shares that threshold; it had 2^22. A unit test covers the threshold, and no test the close |
| TLS 1.3 checked `legacy_record_version` | By reading | Ignored, as section 5.1 requires. The AEAD still covers it |

## Open

The first three are known issues with an expected-failure test.

- **An anonymous request with a revoked user's password,** on the connection of a valid user. Only the core knows whose password it has checked, and only the edge knows the revocations.
- **A second connection takes an endpoint, and its close does not return it.** Keepalives could return it, but two devices with one certificate would then exchange it at each keepalive.
- **A listener without trunks keeps its clients.** Closing them would turn each restart of a cell's only gateway into a reconnect storm. It needs a grace period and the drain's pacing.
- A KeyUpdate that spans two records is legal, and is refused. A client's close_notify closes both directions, so it gets no later response. Its fatal alert is answered with close_notify.
- `--check` accepts an `advertised_address` of `0.0.0.0` or with port 0, one address for both ports, and an origin with `:443`, which browsers omit.

## Suspicions that were wrong

- **Nonces.** The sequence numbers continue correctly after the ticket in TLS 1.3 and after Finished in TLS 1.2, and restart at a KeyUpdate. A full write queue closes the connection, so no record follows a gap.
- **Padding and sizes.** 2^14 + 1 bytes of inner plaintext pass, and one more does not. A record of only zeros is refused.
- **Truncation.** A partial message is never forwarded. A WebSocket message that is shorter than its Content-Length gets 400, and what follows the body is dropped.
- **No AES-128-GCM.** Both versions send handshake_failure, and the log says "no shared cipher".
- **`flow revoke --serial`** closes only that certificate's connection, and spares the user's password phone. Its ticket is refused in both versions, also by a restarted listener and after `flow restore`.
- **A REGISTER inside a dialog,** whose 200 the client's own peer could supply, gets 403.
- **A single CRLF** does not start the 10 s timeout. 65,536 bytes pass on both transports, and 65,537 do not.
- **SIGTERM while a call rings.** The call was answered, the connection closed after 30 s, and the BYE arrived through the other listener.
- An excluded gateway loses its trunk. A configuration file with a BOM and CRLF works.

# Logging in with a token

## Problem

Operators have an OAuth issuer, and no authority for 12 million phones. A certificate's handshake must not become dearer.

## Where the token travels

| Option | Result |
|---|---|
| Make the client certificate optional, and accept a token in the request | One configuration mistake admits anonymous clients to the certificate's code path. The client also cannot know that a proxy takes tokens before it has sent one. Not built. |
| A new purpose in the preamble | It is not authenticated, and a renewal needs that byte. Not built. |
| A second ALPN protocol (chosen) | It is in the TLS transcript. A proxy without `[token]`, or of 0.4.0, ends the handshake with an alert before any token is sent. A certificate's handshake has the same bytes as before. |

The signature is checked in the step that processes the client's Finished, on the low-priority threads, so admission already accounts for it.
A token is checked against at most three keys, however many the JWKS has. The first version required exactly one, and a review found that a key listed
twice, as in a merged file, then denied all of its tokens.

## The library

Debian 12 has five candidates. libjwt 1.10 and cpp-jwt read no JWK, and Rhonabwy brings GnuTLS and curl. José takes a key as JSON for each
verification. cjose imports keys once, and is what mod_auth_openidc verifies with. It covers JWS; the claims take 40 lines.

**The first test with altered tokens killed the proxy.** Debian builds cjose with assertions, and its base64 decoder asserts on a group of one
character before `=`, which any client could have sent. cjose now gets only texts that are unpadded base64url, from tokens and from the JWKS, and
the fuzz target `token` covers both.

## Decisions

- **The client asks for a token before every handshake, and keeps none.** OAuth libraries already cache, and a token that the client kept through an outage would
  have expired unseen. `is_refused` tells the application to bypass its cache. The connection opens only after the answer, so a slow issuer occupies no proxy.
- **The grant names the identity.** Only the proxy knows which claim counts. The agent needs it to find its earlier bindings, and a client refuses a
  renewal for another user, as it does with certificates.
- **The record's certificate tag is the constant 2.** Real tags are odd. The tag of an empty serial number would match a CRL of a million entries with a chance of
  1 in 2,000, and then end every token's flow. Tag 0 matches every revoked certificate of its identity.
- **`flow restore` does not restore earlier tokens.** A stolen certificate is revoked by its serial number, and a token has none. Revoking and restoring the identity
  ends all tokens whose `iat` is earlier, absent or over 5 s ahead. One from a clock that runs ahead still passes once its `iat` is past. Subtracting the largest
  skew would close that, and lock out the rightful user for a minute after each restoration.
- **Identities have a narrower syntax than a certificate's.** An authority decides a name, but an issuer often lets users choose theirs, and a core takes `%62ob` and `bob:x` for `bob`.

## Cost to a certificate's handshake

`bench/handshake/measure_handshakes.py 300`, four runs beside four of 0.4.0 on the same busy CPUs: the proxy took 849, 877, 897 and 971 µs a flow, and 0.4.0 838, 847, 852
and 900. The clients' times moved with them, so a difference under about 5% would not show. A token's own cost was not measured.

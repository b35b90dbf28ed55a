# The library behind SHA-256, HMAC and HKDF

**Problem.** A flow load runs one HMAC, three HKDFs and one SHA-256, and the loss of a zone causes 270,000 loads/s. A SIP message
needs one SHA-256 and one or two HMACs. Every input fits one or two blocks, and one block takes about 45 ns with the SHA
instructions, so the rooflines are 45 ns for a hash and 180 ns for an HMAC or an HKDF.

`alternatives/0064-hash-timing.cc`, CPU time in ns, range of three alternating runs on a 2-core AMD EPYC VM:

| Library | SHA-256 | HMAC | HKDF-Expand-Label | Sum for a flow load |
|---|---|---|---|---|
| OpenSSL 3.0 EVP, contexts reused | 139 to 154 | 596 to 643 | 1,082 to 1,174 | 4.1 us |
| OpenSSL 3.5 EVP, contexts reused | 117 to 133 | 444 to 509 | 987 to 1,059 | 3.6 us |
| **Nettle 3.8 (chosen)** | 78 to 85 | 275 to 291 | 301 to 327 | 1.3 us |
| Nettle, key already set | | 163 to 182 | | |

EVP allocates and looks up parameters by name on each call, even with a reused context. OpenSSL's older `HMAC_*` functions are
deprecated and call EVP themselves. intel-ipsec-mb has no HKDF, and runs only on x86-64. The client library uses Nettle too, so
that there is one implementation.

Keeping the keyed HMAC state in the key ring would save another 0.11 us per tag, which is 1.5 tags per SIP message. We had
expected that to be the main gain; it is the smaller one, and is not built.

# Handshake CPU time

**Goal.** Under 0.7 ms of proxy CPU per handshake, including the store write. **Missed:** the best figures are 0.80 ms on
OpenSSL 3.5 and 1.4 ms on Debian 12's 3.0.

**Roofline.** The proxy does two X25519 operations (45 us each in `openssl speed`), one P-256 signature (24 us) and two
verifications (77 us each): 0.27 ms.

**A wrong premise.** Entry 0004 says that 3.0 costs 2.3 to 4.2 ms, five times as much as 3.5, and we assumed that its
decoders and provider lookups were the cause. The first tuned run took 0.6 ms with nothing done about either. Removing one
setting at a time led to the group list. The original program set none, and the test machine's `openssl.cnf`, which is
not Debian's, lists P-384 first. So it measured P-384 key exchange on 3.0; on 3.5, P-384 costs over 2 ms too.
`net::TlsContext` sets its own order, X25519 first, which replaces the order in a system's configuration.

Server CPU in memory, in us. The variants alternate in one process; ranges are over 3 runs on 2 busy cores
(`alternatives/0071-openssl-variants.cc`). With X25519, the client costs 5 to 11% more.

| Configuration | OpenSSL 3.0.22 | OpenSSL 3.5 |
|---|---|---|
| **X25519, no tickets, no automatic chain (shipped)** | 766 to 986 | 416 to 539 |
| With P-256 key exchange | 839 to 1,032 | 433 to 562 |
| With P-384 key exchange | 3,242 to 3,837 | 2,063 to 2,448 |
| With automatic chain building (OpenSSL's default) | 1,058 to 1,407 | 521 to 676 |
| With 2 session tickets (OpenSSL's default) | 1,267 to 1,643 | 520 to 716 |
| With a filtering provider | 658 to 820 | 398 to 531 |

**Profile** (callgrind, per side). 3.0 executes 5.7 million instructions and 3.5 executes 4.1 million. Most of the
difference is `OSSL_DECODER_CTX_new_for_pkey` (22% of the total on 3.0), which compares every decoder with every key type
for each certificate that it parses. Verification is 28%, and X25519 18%.

**The filtering provider** is the furthest that supported APIs went. A private `OSSL_LIB_CTX` loads a built-in provider
that forwards to the default one but lists only five key types and their decoders. It saves 14 to 17% of the TLS time on
3.0 and next to nothing on 3.5. It is not shipped: 3.0 would still miss the goal, and it bypasses the providers that an
operator configures, such as FIPS.

**The whole proxy,** on a 32-core EPYC VM at commit ad2b548: one handshake thread, one 5 s run per rate, both libraries at
the same time. Times are us per established flow, and include the refusals.

    bench/handshake/measure_handshakes.py --duration-s 5 --generators 6 --wait-for-verdict 170 1000 2000 4000 15000

| Offered/s | 3.0: flows/s | proxy | of which TLS | client | 3.5: flows/s | proxy | of which TLS | client |
|---|---|---|---|---|---|---|---|---|
| 170 | 169 | 1,623 | 1,061 | 3,244 | 169 | 1,201 | 720 | 2,643 |
| 1,000 | 979 | 1,513 | 1,054 | 2,030 | 1,000 | 1,096 | 673 | 1,517 |
| 2,000 | 922 | 1,694 | 1,126 | 2,318 | 1,999 | 835 | 492 | 1,266 |
| 4,000 | 989 | 1,681 | 1,053 | 2,398 | 2,305 | 804 | 448 | 1,303 |
| 15,000 | 1,549 | 1,383 | 735 | 2,231 | 2,237 | 991 | 527 | 2,574 |

The client figures include the generators' 1 ms polling. On 3.5, TLS alone fits the goal when its thread is busy. The miss
is the other 0.35 ms: the TCP connection, thread wakeups, the exporter, and a TLS record to and from each of three stores.
In a profile under overload, over 60% of that thread's time was in the kernel. Batching its wakeups and store writes is
the next thing to try.

**Decision.** Link the system's OpenSSL, so that users get its security updates. The same binaries run on 3.5 LTS, which
has the same soname; both columns above come from one build:

    micromamba create -p DIR -c conda-forge openssl=3.5
    LD_LIBRARY_PATH=DIR/lib sigedge proxy --config ...

At 4,000 new flows/s over 24 proxies, handshakes cost the cluster 6.5 cores on 3.0 and 4.8 on 3.5.

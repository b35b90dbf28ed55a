# 1421: The CPU time of a new flow

**Goals,** for the whole cluster on OpenSSL 3.5: 0.6 ms in a storm, and 1.2 ms at 167 a second for each proxy.

    bench/handshake/measure_flow_cost.py [--rate 500]

**Both are missed.** These runs had CPUs of their own on a busy machine, and two workers in each proxy and store. Each release ran with its own generator, and only the newer gives handshakes their round trips.

| µs per flow | 0.4.0 | feb016f2 |
|---|---|---|
| A storm, 3.5, three alternating runs | 860, 835, 781 | 715, 716, 766 |
| Of that: TLS; handshake I/O | 480 to 526; 77 to 85 | 498 to 527; 81 to 90 |
| Of that: workers; stores | 111 to 122, with two routes; 108 to 123 | 80 to 89, with three; 49 to 55 |
| 167 a second, 3.5 | Not measured | 1,267 and 1,304 |
| 167 a second, 3.0, one run | 2,149 | 1,657 |

0.4.0 is cheaper here than the 1.2 to 1.5 ms and 3.0 to 4.2 ms that set the goals, which had OpenSSL 3.0 and more threads. Most of a storm's gain over those figures is therefore the library's.

## Where the time goes

One profile of three proxies in a storm, on 3.5, at 640 µs for the proxy's part:

| Part | µs | Could it shrink? |
|---|---|---|
| Two ECDSA verifications | 172 | Only with tables for the authority's key, which means assembling ECDSA ourselves |
| X25519 | 89 | Only by reusing a key share, which weakens forward secrecy |
| One signature | 29 | No |
| The rest of libssl's handshake | 173 | It is flat: the key schedule and record layers about 55, parsing the certificate 28, building the chain 12, and no other part over 13 |
| Handshake I/O | 81 | The kernel has 35, `SSL_free` 13, and the exporter 7 |
| Workers | 96 | It was 113 before [the address token](1420-packets-of-a-new-flow.md) |

So libssl alone takes 460 µs, and the stores about 60 more. **The storm's goal leaves 80 µs for a TCP connection and three routes, which take 180.** A TLS server of our own would remove most of the 173, as the generator's
client [did](0073-flow-establishment-cost.md). It was rejected: the proxy's is the one that unauthenticated peers reach.

**A wrong guess:** that parsing and verifying certificates was worth a cache. On 3.5, all of that but the signature is 6%.

## Options at a low rate

These are single runs of three proxies at 167 a second each, in µs and wake-ups per flow.

| Batch interval of the handshake thread | TLS | I/O | Cluster |
|---|---|---|---|
| **8 ms** | 631, 0.95 | 163, 0.89 | 1,258 |
| 24 ms | 613, 0.42 | 141, 0.33 | 1,249 |

A longer batch gains 3% at most, adds delayed ACKs, and costs each handshake tens of milliseconds, so it stays at 8 ms.

The pool now wakes the thread that ran last, and a further one only for 16 queued steps. In the production mix, its four threads had woken about 6.6 times for a handshake's two steps. That change's own gain in CPU time was not isolated.

## The library

The programs link OpenSSL dynamically, and 3.5 has the soname of 3.0, so a newer system library is used with no rebuild. Shipping a copy was rejected again: users would lose their distribution's security updates.
The generator's phones use X25519. With libssl on both sides, and therefore ML-KEM, a proxy's TLS steps took 517 to 688 µs in three runs at 1,200 a second, and both flights have a second segment.

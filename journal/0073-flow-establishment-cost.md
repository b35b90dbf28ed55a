# The cost of establishing a flow

**Problem.** 12 million phones must connect, and 4,000 a second must be replaced, on one 32-core VM that runs both the
cluster and the generator. A flow cost that machine 2.5 ms, and they connected at 11,700/s. The targets were 1.4 ms and
18,000/s, and under 0.7 ms for the proxy's handshake.

    bench/handshake/measure_connect_rate.py scenarios/benchmarks/deployment.toml

**Roofline.** Both sides together do four X25519 operations, two signatures and three or four verifications: 0.46 to
0.54 ms at the unit costs of entry 0071.

## What each change gained

Microseconds of CPU per flow, on OpenSSL 3.5, with `phones.count` reduced to 1.5 million. Each column adds one change to
the one before it, and is one 5 s sample. The first is from another VM, and lacks the faster hashes of entry 0064.

| Threads | Start (3947c64) | Minimal TLS client | Fewer segments | Store batches | 8 ms proxy batches |
|---|---|---|---|---|---|
| Generator handshakes | 950 | **432** | 506 | 480 | 462 |
| Proxy TLS | 680 | 586 | 649 | 579 | **563** |
| Proxy handshake I/O | 274 | 220 | 254 | 203 | **161** |
| Proxy workers and phones | 293 | 221 | 250 | 212 | 215 |
| Stores | 305 | 207 | 254 | **128** | 124 |
| Whole machine | 2,533 | 1,686 | 1,938 | 1,622 | 1,542 |
| Flows/s | 11,723 | 18,155 | 15,046 | 18,381 | 19,021 |

Threads that a change does not touch vary by 15% between columns, so only larger differences mean anything.

- **A minimal TLS client.** Of the generator's 950 us, public-key arithmetic was about 290 and the kernel 170. The rest
  was libssl: parsing the proxy's certificate, allocations, algorithm lookups, and 16 threads changing the reference
  count of one `EVP_MD`. Caching the chain's verification inside libssl would have saved about 80 us, and a library
  context per thread at most 100 (estimates from the profile). `MinimalTlsClient` implements the one cipher suite on
  the libraries' primitives. The price is 600 lines, and that scenarios no longer run libssl as a client; the
  integration tests and `measure_handshakes.py` still do. No product code uses it.
- **Fewer segments: no measurable gain.** `TCP_QUICKACK` off lets acknowledgements travel with the next flight, and
  `MSG_MORE` puts the FIN on the response. That sample was slower in every thread, so any gain is below the noise. It
  stays because it is three lines, and segments cost more on a radio link than on loopback.
- **Store batches.** With 24 proxies each request carried one or two records and woke two or three threads. Workers now
  run every 2 ms and hand over one batch, and syncs are 4 ms apart. Store wake-ups fell from 2.6 to 0.8 per flow.
- **8 ms proxy batches,** from 2 ms. Wake-ups of the two handshake threads fell from 1.6 to 0.85 per flow.

Both kinds of batching trade latency for CPU: on a busy proxy they add an estimated 30 ms to a handshake, whose three
round trips take 150 ms at 50 ms RTT.

## Libraries and allocators

Server CPU in memory, in us, over 3 alternating runs on 2 busy cores (`alternatives/0073-tls-libraries.cc`):

| OpenSSL 3.0 | OpenSSL 3.5 | BoringSSL (Debian's Android 13 copy) | wolfSSL 5.5.4 |
|---|---|---|---|
| 638 to 1,105 | 528 to 622 | 618 to 696 | 737 to 842 |

Neither beats 3.5. Both usually beat 3.0, but neither would meet the goal once I/O is added.

Allocators, preloaded into both programs, alternating on one VM with `connect_concurrency = 2048`:

| | glibc | glibc, 200 cached chunks per size | jemalloc |
|---|---|---|---|
| Proxy handshake threads, us | 675, 703 | 670 | 616, 641 |
| Whole machine, us | 1,394, 1,473 | 1,387 | 1,275, 1,346 |
| Flows/s | 19,636, 17,897 | 18,992 | 21,253, 19,257 |

mimalloc 2.0 gained nothing in the proxy (733 us against 724, on another VM): `mi_malloc` alone took 4.4% of the machine,
probably in cache misses on free lists that the I/O thread had filled.

## The proxy's handshake

Proxy CPU per flow in us, including the store write, against libssl clients. Ranges are over 3 alternating runs of
8687672 and 6a2de8b (all of the above, with jemalloc) on a 32-core VM.

    bench/handshake/measure_handshakes.py --duration-s 3 --generators 4 170 1000 2000

| Offered/s | 3.5 before | 3.5 after | 3.0 before | 3.0 after |
|---|---|---|---|---|
| 170 | 1,114 to 1,243 | 864 to 1,093 | 1,489 to 1,658 | 1,055 to 1,313 |
| 1,000 | 844 to 949 | 658 to 716 | 1,080 to 1,264 | 859 to 870 |
| 2,000 | 716 to 777 | **564 to 641** | 1,032 to 1,049 | 767 to 873 |

The 0.7 ms goal is met on 3.5 when the thread is busy, and in one of three runs at 1,000/s. It is **missed** at a
production proxy's 170/s, where the TLS steps alone take 643 to 764 us, probably because each starts with cold caches.
It is missed on 3.0 at every rate; one thread's capacity there rose from 1,300/s to between 1,470 and 1,600/s. At
2,000/s, everything outside the TLS steps now costs 82 to 128 us on 3.5.

## Wrong guesses

- **That connecting was bound by locks or latency.** Entry 0014 saw 6,000/s with idle cores. Here the same commit kept
  29.7 of 32 cores busy, and four times the concurrency changed nothing (11,863/s).
- **That a short sample is enough.** These VMs run up to 1.8 times as fast in the first 5 s of full load as afterwards
  (33,000 against 18,000 flows/s), with the same profile and almost no steal time. The script skips that period.
- **That ephemeral ports caused the fall to 2,700/s** in entry 0014. Phones use 65,536 source addresses, and TIME_WAIT
  stays with the proxy. The fall did not recur: that scenario ran at 13,400 to 15,100/s in each 5 s up to 640,000
  flows, where we stopped it. Its cause remains unknown.

## Goodput under overload

At 3c968d9, `benchmarks/handshake-overload.toml` **missed its 80% limit** once on 32 cores: 2,428 flows/s under the flood against a peak of
3,069, or 79%. Established flows lost nothing. `overload/handshake-flood.toml` reached 92% on 2 cores.

**It did not recur in 16 runs** of `sigedge-load run` on three other 32-core VMs. Cells are flows/s under the flood and at the peak.

| Commit and variant | OpenSSL | Runs | Goodput, % |
|---|---|---|---|
| b58f2f5 | 3.0 | 1,478 / 1,597; 1,425 / 1,606 | 93, 89 |
| With 2 ms batches | 3.0 | 1,304 / 1,471 | 89 |
| Reserving 3/4 of the thread time for each admission without a ClientHello | 3.0 | 1,258 / 1,379; 1,297 / 1,503 | 91, 86 |
| b58f2f5 | 3.5 | 1,647 / 1,868; 2,097 / 2,224; 1,741 / 1,989 | 88, 94, 88 |
| With 2 ms batches | 3.5 | 1,780 / 2,147 | 83 |
| With 2 ms batches and `connect_concurrency = 16`, as at 3947c64 | 3.5 | 1,910 / 2,088 | 91 |
| ceb9015, alternating with the next | 3.5 | 1,911 / 2,092; 1,925 / 2,055; 1,961 / 2,105 | 91, 94, 93 |
| e6f46df | 3.5 | 1,958 / 2,069; 1,961 / 2,138; 2,110 / 2,172 | 95, 92, 97 |

**Wrong guesses:** that the 8 ms batches, or reservations at exactly the capacity, leave the TLS thread idle. In the first ten runs its
`schedstat` showed it at least 98% busy throughout the flood, with the I/O thread at 61 to 90%. Neither variant gained anything, so the
product is unchanged.

The ratio therefore compares the CPU time of a handshake in two periods, and moves by 6 points between identical runs. With a concurrency
of 16, the thread was only 54% busy while phones connected, so the peak was the flood's own best 5 s: the 94% at 3947c64 compared the
flood with itself. The peak can now come from the connect phase, when the machine is less busy. We infer that the 79% was such a change in
CPU speed; none of these VMs was as fast as that one, so we could not confirm it.

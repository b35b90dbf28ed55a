# Gateway CPU per message

## Goal and roofline

100,000 SIP messages/s per core is 10 us per message. The unavoidable work for 800 bytes is one HMAC
and one SHA-256 (0.8 us), TLS in batches (under 1 us), and two TCP copies with their share of the
system calls (about 2 us). We allowed 2 us for parsing and rewriting, hashes included.

Every figure here is CPU time on 2 cores that were oversubscribed 5 to 10 times, so caches were cold
and single runs vary by 30%.

## The SIP rules alone

`alternatives/0062-sip-rules-timing.cc`, a 791-byte INVITE, three alternating runs, in us:

| Step | First version | Character scanner inlined |
|---|---|---|
| Framing | 0.19, 0.19, 0.19 | 0.20, 0.18, 0.27 |
| Parsing | 0.63, 0.64, 0.61 | 0.53, 0.49, 0.86 |
| One token | 0.54, 0.54, 0.56 | 0.54, 0.54, 0.82 |
| Uplink rules: one token | 2.57, 2.72, 2.52 | 2.45, 2.38, 3.66 |
| Downlink rules: two tokens | 3.56, 3.36, 3.27 | 2.94, 3.10, 4.27 |

The last run was disturbed: unchanged code also took 50% longer. The 2 us budget is missed by about
the cost of the tokens. `compute_hmac` sets the key on each call, which doubles the SHA-256 blocks. A
cache of tokens by endpoint would avoid the HMAC for busy phones only, and most phones are not busy,
so we did not build one.

## The whole gateway

`sigedge-load` with one proxy, 8,000 messages/s of 800 bytes each way, and a core on TCP. The
generator fell behind in every run, so the runs are invalid as promise checks; the CPU time per
message is still indicative. The profile of the first version, at 12.5 us per message:

| Kernel | OpenSSL | `memcpy`, `memcmp`, `memchr` | Allocator | SIP rules | Relay and its trees | Other |
|---|---|---|---|---|---|---|
| 18% | 18% | 17% | 13% | 13% | 14% | 8% |

We had expected parsing to dominate. Nothing does. Each downlink message was copied once only so
that a refusal could be answered, and at over 1 KiB the copy misses the allocator's thread cache. The
worker now rebuilds a refused message instead. Alternating runs gave 10.0, 13.2 and 10.3 us before,
and 9.4, 10.9 and 10.9 us after: no gain that this machine can resolve. We kept the change because it
does less work. Next in line are a keyed HMAC context, and the sender's two `std::map` nodes.

## One message at a time

`bench/sip_latency.py`, from a scripted phone through agent, proxy and gateway to a scripted core:

| Message | p50 | p99 | Agent CPU | Gateway CPU |
|---|---|---|---|---|
| 800 bytes, uplink | 1.06 ms | 10.5 ms | 230 us | 271 us |
| 800 bytes, downlink | 1.23 ms | 9.5 ms | 249 us | 280 us |
| 64 KiB, uplink | 2.47 ms | 10.0 ms | 853 us | 904 us |
| 64 KiB, downlink | 2.33 ms | 7.0 ms | 456 us | 760 us |

Without batching, each message pays for several wakeups. 80 times the bytes cost under 4 times the
CPU, so we changed nothing.

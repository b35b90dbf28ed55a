# 100,000 SIP messages/s on one gateway worker

## Problem

Entry 0013 measured 28 us per message at 30,000 messages/s on a worker, and a collapse at 100,000.

**Wrong guess:** we read 28 us as a capacity of 36,000/s. Most of it is the cost of a loop iteration (wake-ups, and one TLS record
and system call per trunk), and a busier worker makes fewer and longer iterations. With 8 trunks, a worker uses 0.7 cores at
40,000/s. Capacity has to be measured at saturation, and CPU use says little about headroom.

All figures are from 32-core AMD EPYC VMs on loopback, with glibc's allocator, 800-byte messages, half in each direction, a core on
TCP and 50 ms RTT. After the change of hash library, a worker at 100,000/s with 10,000 phones had this profile, at 9.4 us per message:

| Kernel | Hashes | `memcmp`, mostly the sender's trees | Endpoint lookup | libcrypto | Other |
|---|---|---|---|---|---|
| 25% | 8% | 7% | 5% | 4% | 51% |

With 1 million phones, the endpoint lookup was the largest single function. Its cost is cache and TLB misses.

## Each change by itself

`alternatives/0065-gateway-worker-timing.cc` saturates one worker over real sockets, with 1 million phones and 3 trunks. It excludes
wake-ups. `alternatives/0065-build-variants.sh` builds the variants. Commit `93dfc39` takes 4.72 to 4.95 us per message (6 runs),
against a roofline of about 5 us for hashes, TLS, TCP and parsing in entry 0062.

| Change | Measurement | Verdict |
|---|---|---|
| Prefetch the endpoint state and the duplicate table's entry for each batch | Without it: 5.47, 5.71 and 6.33 us | **Kept** |
| Nettle for the hashes (entry 0064) | 0.5 us per message, computed from the time per call | **Kept** |
| Endpoint slot of 72 bytes instead of 144 | On 2 busy cores: 7.5 to 8.7 us before, and 7.9 to 10.6 us after | Kept for its memory only |
| Size a new bucket of the duplicate table like the previous one | Without it: 4.58, 4.78 and 5.02 us | Removed: no gain |
| Poll for the core's TCP acknowledgement after 4 ms instead of 0.5 ms | 4.71, 4.72 and 5.22 us. At 2,100/s, 0.19 cores instead of 0.21. At 100,000/s on 24 trunks, p99 of 8.9 to 12.9 ms instead of 7.5 to 8.6 ms | Rejected |
| The SIP rules as one translation unit, with `-O2` or `-O3` | 1.5 to 1.9 us against 1.4 to 1.7 us | Rejected |
| One heap-allocated callback per uplink message instead of two | Not measured separately | Kept |
| Up to 512 datagrams from a core on UDP in one iteration, instead of 32 | Not measured: the generator's core uses TCP | Kept |

The longest iteration was 1.6 ms while the endpoint table grew to 330,000 entries, so growth does not stall a worker. The sender's
containers changed at the same time, and are part of the results below.

## Runs with the checker

`bench/cluster/measure_cluster.py OUTPUT GROUP`, 10 s each, three runs. Both commits had the newer generator, but they ran on
different VMs, because the output of the newer commit's alternating runs was lost to a scripting error. These cases have only 5,000
to 20,000 phones, with uniform traffic.

| Case | Commit | Workers | Messages/s | Passed | Added delay p99 of each run, ms |
|---|---|---|---|---|---|
| gateway-1 | `3947c64` | 1 | 100,000 | 0 of 3; 6 to 23% undelivered | 11,862, 9,896, 9,765 |
| gateway-2 | `3947c64` | 2 | 200,000 | 1 of 3 | 13,763, 8,978, 29 |
| gateway-1 | `93dfc39` | 1 | 100,000 | 3 of 3 | 7.9, 4.2, 3.0 |
| gateway-2 | `93dfc39` | 2 | 200,000 | 3 of 3 | 10.4, 4.6, 4.6 |
| gateway-trunks (24 trunks) | `93dfc39` | 1 | 100,000 | 3 of 3 | 8.6, 7.8, 7.5 |
| gateway-100k | `7b70d39` | 1 | 100,000 | 3 of 3 | 62, 3.4, 52 |
| gateway-130k | `7b70d39` | 1 | 130,000 | 3 of 3 | 1,958, 17, 2,392 |
| gateway-160k | `7b70d39` | 1 | 160,000 | 2 of 3 | 5,439, 1,524, 4,948 |
| gateway-4 | `7b70d39` | 4 | 400,000 | 2 of 3 | 504, 14, 5,374 |

The host was contended in the first and third runs of `7b70d39`: the virtual CPUs waited 84 and 227 s, against 3 s in the second.
Both of its failures are delays over 5 s, with every message delivered. A worker's capacity is about 135,000/s on a quiet host, and
about 105,000/s on a contended one; a p99 of seconds means that the backlog was growing.

## A burst from 500,000 phones

One run of `e79221a`, with one proxy of 8 workers, 4 gateway workers, the default sizes and no fault: every message was delivered,
with an added delay of 0.44 s at p50, 1.74 s at p99 and 2.30 s at most. **That misses 2 s.** Each gateway worker was busy for 1.3 s
of the 2.5 s profiled and the proxy's workers for up to 2.3 s, and the generator spent a fifth of its time on page faults. We did
not read the drop counters.

`scenarios/benchmarks/gateway-burst.toml` is that run with prefaulted generator memory. Three attempts on OpenSSL 3.0 had not
connected their phones when our 110 s timeout ended them.

With more time it passed in four runs of four, with every message delivered once.

| Commit | OpenSSL | Connecting, s | Added delay p50, s | Maximum, s |
|---|---|---|---|---|
| `b58f2f5` | 3.0 | 127 | 0.59 | 1.73 |
| `e6f46df`, on another VM | 3.5 | 54, 51, 54 | 0.50, 0.48, 0.50 | **2.04**, 1.93, **2.07** |

Two of them still miss 2 s, which is a goal and not one of the scenario's limits. Each had 478,000 to 523,000 spurious retransmissions,
about one per message: the median delay is over three times a phone's first timeout.

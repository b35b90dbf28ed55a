# 1740: The profile of the production mix

**Question.** The goal is half of Kamailio's CPU time. Which part is large enough to get there?

## Where the time goes

This is `bench/peers/run --short` at 87e73dbd with OpenSSL 3.5 and no interrupt moderation, on 12 CPUs of a busy Xeon VM, and 18 s of `perf record -e cpu-clock -g`.
The figures are cores for 500,000 phones. The scheduler counted 1.11. The profile has 1.03, because it misses a part of each NAPI thread's wake-up, which the first row includes.

| | Proxy: data path | Proxy: handshakes | Gateway | Stores | Sum | Limit |
|---|---|---|---|---|---|---|
| Wake-ups for received packets | 0.21 | | 0.03 | 0.01 | **0.25** | Counted in the next rows |
| Kernel: receive | 0.17 | | 0.03 | 0.01 | **0.21** | 0.17 |
| Kernel: send | 0.06 | | 0.01 | | **0.08** | 0.04 |
| Our threads' sleeps and wake-ups | 0.03 | 0.01 | 0.01 | 0.01 | **0.05** | 0 |
| Kernel: polling, files and the rest | 0.02 | 0.01 | 0.01 | 0.01 | **0.05** | 0 |
| Cryptography and TLS | 0.04 | 0.11 | 0.01 | | **0.16** | 0.06 |
| Our code | 0.14 | 0.01 | 0.07 | 0.01 | **0.22** | 0.04 |
| The C library, the allocator and RocksDB | 0.03 | 0.02 | 0.02 | 0.01 | **0.09** | Counted in the previous row |
| Sum | 0.71 | 0.16 | 0.19 | 0.06 | **1.11** | **0.31** |

The limit has warm caches and moderation. It counts [a bare server's](1442-kernel-bypass.md) 2.9 µs for each of 58,000 received datagrams and 1.5 µs for each of 25,000 sent ones, 0.17 µs of AES-GCM for both, 0.29 ms of public-key work and 43 µs of the stores for each of 167 flows,
and an estimated 8 µs for each of 2,100 messages at each end of a trunk. The mix takes 3.6 times that.

Two things stand out.

- **The kernel has 0.64.** That alone exceeds half of what Kamailio takes with busy connections.
- **Our code has no hot spot.** The largest symbol is the flow table's prefetch, with 0.018, and the next has 0.007.

## What a batch costs

Three proxies of one cluster got different values of `worker.batch_interval_ms`, with 250 µs of moderation.

| Interval | Workers' cores | Their wake-ups/s |
|---|---|---|
| **0.8 ms** | 0.352 | 1,189 |
| 2 ms | 0.295 | 518 |
| 8 ms | 0.241 | 177 |

So a batch costs about 110 µs before it does any work. We expected system calls, and planned one `epoll` set and one `sendmmsg` for all workers of a thread. The difference between the profiles at 0.8 and 8 ms refuted that: `poll`, `epoll_wait` and `sendmmsg` have 0.016 of its 0.118,
and the sleep 0.014. Our code has 0.044, in which no symbol exceeds 0.0021, and even functions that run equally often, such as a keepalive's, take longer. That suggests cold caches and branch predictors after each sleep; the VM has no performance counters to confirm it.
A TLS handshake behaves alike: 480 µs in a storm, and 690 to 780 µs in the mix.

Only longer batches avoid this, and [the goal of 4 ms](1441-polled-event-loops.md#the-delay) forbids them.

## AF_XDP again

[1442](1442-kernel-bypass.md) estimated a gain of 4 to 9%. A bypass replaces `recvmmsg` (0.069), `sendmmsg` (0.055), and the IP and UDP layers of the receive softirq (0.066). It keeps the wake-ups, the driver and all of TCP.

| | Gain in cores | Of the mix |
|---|---|---|
| A replacement that costs nothing | 0.19 | 17% |
| Copy mode, as measured in 1442 | 0.04 to 0.11 | 4 to 10% |

The estimate holds. Half of Kamailio's time with busy connections is 0.52 of this one, or 48% less, so even the first row would not reach it. Against idle connections, the measured gain would take the [median ratio](1742-against-0.4.0.md) from 0.62 to between 0.56 and 0.60, for a back end that cannot be the default. Not built.

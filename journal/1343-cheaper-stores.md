# What a new flow costs the stores

## Problem

A new flow is one write to three stores, and a read for each of its three routes. On real machines the links' packet rate was the limit, and at ordinary rates the stores' wake-ups were.
`store_benchmark` now models that: each proxy has one writing client and eight reading ones, arrivals are Poisson, and each new record is read three times after 100 ms. It counts TCP segments, on a loopback device with an MTU of 1,500.

| Case | Proxies of 8 workers; stores | New flows/s | Stands for |
|---|---|---|---|
| Small | 3; 3 | 167 | 500,000 phones |
| Steady | 24; 6 | 4,000 | 12 million phones |
| Storm | 24; 6 | 20,000 | |
| Peak | 6; 6 | 23,000 | Each connection's rate if 12 million connect in 130 s. Six CPUs cannot run all 24 proxies at it. |
| Cold | 24; 6 | 4,000, and 60,000 reads/s of old records | A zone's return, or restarting apps |

## Each change by itself

One run each, with all processes on six CPUs. Each cell has the stores' cores, and thousands of segments a second.

| Change | Small | Steady | Peak |
|---|---|---|---|
| None | 0.258; 2.3 | 2.59; 57 | 3.61; 152 |
| A worker gets 128 connections before the next gets any | 0.235; 2.5 | 1.93; 56 | 2.40; 156 |
| The worker answers a read from the memtable | 0.234; 2.4 | 2.29; 55 | 3.61; 124 |
| Writes wait up to 20 ms for 32 records, and share a commit | 0.187; 2.3 | 1.99; 52 | 3.55; 132 |
| A client sends at most 125 batches a second, or full ones | 0.273; 2.3 | 2.59; 53 | 2.75; 61 |
| That, and a read joins a replica's unsent batch | 0.261; 2.4 | 2.38; 53 | 2.80; 56 |
| All | 0.133; 2.3 | 1.00; 48 | 1.81; 56 |

## Before and after

Three alternating runs each, from the lowest to the highest. The old code saturated the six CPUs in the last three cases, which batched its requests and understates its cost.

| Case | Stores' CPU time for a flow, µs | Segments for a flow | Write p50 and p99, ms | Read p99, ms |
|---|---|---|---|---|
| Small | 1,590-1,820 to 850-900 | 14.7 to 14.0 | 3 and 9 to 12 and 22 | 4 to 3 |
| Steady | 650-680 to 280-310 | 14.1 to 12.2 | 8 and 12 to 13 and 25 | 5 to 3 |
| Storm | 182-191 to 132-136 | 8.2-8.5 to 5.9 | 16 and 46 to 13 and 20-28 | 24-29 to 11-14 |
| Peak | 162-164 to 77-81 | 5.4-5.9 to 2.4 | 11 and 20-31 to 12 and 19 | 12-15 to 11 |
| Cold | 3.4-3.6 to 2.9-3.0 cores | 135,000-151,000 to 104,000 a second | 13-17 and 31-42 to 15 and 28 | 21-34 to 13-15 |

One worker also kept up with 153,000 reads and 20,000 writes a second on each of three stores, with 4.2 to 4.9 cores in all against 5.3.

With real proxies and handshakes on the same six CPUs, 30,000 phones connected in 9.2 and 9.3 s instead of 10.8 and 10.9. On separate machines, each of three stores received 7,500 packets a second and sent 5,600 while 4.5 million phones connected.

**Cost.** Above 50 writes a second, a handshake takes 5 to 9 ms longer at the median, and up to 20. Above 125 reads a second on one worker, a read waits up to 8 ms.

## What stands in the way

In the small case the three stores take 123 ms a second, of which 23 without any load. Workers take 50 more, for 950 requests: 52 µs for a wake-up, TLS and two system calls. Commits take 32, for 150 syncs,
and the main threads 15. Only a longer wait would merge requests that arrive 3 ms apart, so the stores keep 620 µs of the 1,200 that a flow may cost.

At the peak the bytes alone need 0.9 segments a flow, and their acknowledgements about half as many. Reads take most of the excess, because each of eight workers batches alone. At 92,000 flows a second, a store would send
and receive about 19,000 packets a second each, a fifth of a link's limit.

## Options

| Option | Verdict |
|---|---|
| One client for all workers of a proxy | Not built. By estimate it saves a third of the peak's segments, and costs two wake-ups, 60 µs, for each read at ordinary rates. |
| Raise the commit thread's sleep from 4 to 20 ms | Not built. The batch is closed before that sleep, so a write could wait twice, and each would still wake the main thread. |
| Read every young record on the worker | A young record can be in a file after a restart, and a slow disk would then delay writes and status replies. |

RocksDB's `kBlockCacheTier` can report success with an empty value for a key that may be in a file, so only a value counts as a hit. Everything else goes to the reader threads.

**A false alarm.** The first benchmark reported wrong reads. It had inserted zero copies into a `std::deque`, which in libstdc++ 12 moves elements onto themselves, and so emptied its expected records.

# One store client, and timed commits

## Problem

After [the first reduction](1343-cheaper-stores.md), a new flow still cost the stores 900 µs at 167 a second, and 12 to 14 TCP segments. The profile at that rate was flat: three stores woke 2,120 times a second, for 70 µs each,
mostly in the scheduler, the loopback send, the sync and cold caches. So the number of events had to fall, not their work. Each of a proxy's eight workers batched its reads alone, and each write woke three workers only to wait for a commit.

## Design

- A proxy has one `StoreHub`, on a loop in its workers' `LoopGroup`. The earlier estimate of two wake-ups for each read no longer held, because lightly loaded loops share a thread.
- Above 25 writes a second, a store commits at each multiple of 40 ms of its time, in its periodic tick. A client holds a write until 4 ms before that, unless a read's packet goes there first. The wait that the store would have imposed is thus spent where it saves packets.
- A client takes each store's phase from that store's status. Stores' times may differ by 2 s, so one common phase would have been wrong. Measuring from the request's sending includes the way there.
- 64 records end a store's wait, but at most every 8 ms. The commit thread's sleep is gone.
- A handle gets the hub's time samples, not its clock. A copy of a slewing clock can go back by a few microseconds, which a worker treats as a correction of cluster time.

## Each change by itself

One run each on four CPUs; repeated runs differ by up to 30%. Each cell has the stores' µs and the TCP segments for a flow. "Small" is 3 stores, 3 proxies and 167 flows/s; "steady" is 6, 24 and 4,000.

| Version | Small | Steady | Write p50, small |
|---|---|---|---|
| Before | 900; 13.8 | 300; 12.3 | 12 ms |
| One reading client for each proxy | 930; 9.0 | 212; 7.3 | 12 ms |
| One client, commits every 40 ms, no write held | 610; 8.4 | 208; 5.9 | 22 ms |
| All | 535; 5.6 | 184; 4.0 | 28 ms |
| All, with 20 ms | 715; 7.3 | 217; 5.2 | 15 ms |
| All, with 80 ms | 395; 4.8 | 163; 3.8 | 47 ms |

The last four include a scrub that reads 1,024 records a second instead of 8,192, and more only to finish in 3 hours. That saves 50 µs in the small case. We chose 40 ms: a handshake takes three round trips of 20 to 300 ms anyway.

At a storm's rate for each store, 50,000 writes and 50,000 reads a second, three stores' workers took:

| Version | Cores |
|---|---|
| One worker, since 24 connections no longer reach the second | 1.11 |
| Workers in a `LoopGroup`, 8 connections each | 1.24, and no single thread is a limit |
| That, and new records in a hash table instead of the memtable's skip list | 0.68 |

Ending the wait at 128 records instead of 64 saved 12 µs at 5,000 flows a second, and cost 4 ms at the median. We kept 64.

## Before and after

Three alternating runs of 477174bb and 3a277b0f on an idle 32-core machine, from the lowest to the highest. Every read was checked.

| Stores; proxies; flows/s | Stores' µs for a flow | Segments for a flow | Write p50 and p99, ms | Read p99, ms |
|---|---|---|---|---|
| 3; 3; 167 | 814-916 to 515-563 | 14.2 to 5.6 | 12 and 22 to 27 and 47 | 3.2 to 2.7 |
| 6; 24; 4,000 | 294-325 to 156-170 | 12.2 to 3.9 | 13 and 25 to 25 and 45 | 3.4 to 9.2 |
| 6; 24; 100,000 | 77-85 to 40-43 | 2.3 to 1.4 | 14 and 27-32 to 16 and 28 | 12 to 11 |

With real handshakes, `bench/handshake/measure_flow_cost.py` charged the stores 445 µs at 167 a second, after subtracting idle time, and 69 µs in a storm of 3,900 a second.

**Cost.** A handshake at ordinary rates takes 15 ms longer. A proxy's reads wait up to 8 ms from 125 a second in the process, where it was 125 in a worker. One client still read 250,000 old records a second.
A closed loop with fewer than 64 handshakes open on a store gets one round every 40 ms. The simulator still gives each worker its own `QuorumClient`.

## What stands in the way

In the small case the stores take 84 ms a second, in 1,090 wake-ups. 22 ms need no load: ticks and statuses. Workers take 36, of which the kernel 60%, mostly for reads that cannot wait. Commits take 23: 300 µs for each, with
four sleeps in the file system's journal. Only a longer wait, or a read that a route does not need, would remove them.

In a storm the commit thread is the limit, at 5.8 µs a record, mostly in RocksDB's skip list: about 170,000 records a second on a store. The bytes alone need 0.85 of the 1.4 segments.

| Option | Verdict |
|---|---|
| Serve the first connections on the main thread | Not built. It saves at most 150 of those wake-ups, and a disk read for a repair would delay every reply. |
| Write the third replica later, in larger batches | Not built. About 70 µs by estimate, and any slow store would then delay handshakes. |
| The granting proxy reads its own write from memory | Not built. It saves a third of the reads with 3 proxies, but a 24th with 24. |
| The phone carries its sealed record to its routes | No read at all, but a stolen record key would then open recorded traffic without the stores' data. |

# Store speed: hedged reads caused a congestion collapse

**Goal.** One node with 86 million records: 40,000 synced writes/s together with 300,000 reads/s, and catch-up after a
10 s outage within 5 s.

**Roofline (estimates).** A cached read needs a 4 kB copy from the page cache, about 20 cache misses in filter and index,
and its share of TLS: about 4 us, so 1.2 cores for 300,000/s. Writes are 9 MB/s of log, far below the disk; their latency
is one to two syncs. Catch-up replays up to 64 MB of log and inserts 450,000 records on one thread, at about 2.5 us each:
2 s. An uncached read is one disk operation.

**First run on 32 cores** (commit 250ea6e; 3 stores, 40,000 writes/s in every row). Every test on 2 cores had passed.

| Reads/s offered to all stores | Before: reads/s, writes/s that succeeded | After (17e388d) |
|---|---|---|
| 900,000, cached | 318,000 and 412,000; 29,000 and 30,000; p50 over 1.2 s | all; read p99 4.4 ms |
| 1,500,000, cached | not run | all; read p99 28 ms |
| 150,000, uncached | 7,900; 2,200 | 59,600; all |

Before, each store served 350,000 reads/s while clients got 318,000 in total: every read went to all three. There were
three causes, which were fixed together, so the gain of each alone was not measured.

1. A read was hedged after at most 100 ms. Once queues were longer, load tripled and the queues never drained. Now any
   read reply from a store postpones the hedging of its other reads, so only silence triggers it.
2. The client scanned all its operations every 5 ms, which at 65,000 took the whole thread. The interval now grows with
   their number.
3. Reads ran on the connection threads, chosen to save a thread handoff. Uncached reads then blocked writes, and stores
   worked on reads whose clients had timed out. Reads now have a pool that refuses those older than 250 ms.

The handoff has a cost at small batches: 90,000 reads/s with 4,000 writes/s take 2.5 cores, while 500,000 with 40,000
take 7.5.

**Cost of a read: three times the roofline.** It is 12 us at 500,000/s. In a one-thread profile, RocksDB has 53% (Debian
builds it with assertions; the index search alone has 18%) and the kernel 34%. Each option alone, on 2 million records
and a shared 2-core machine, in CPU microseconds per read:

| Option | Runs | Verdict |
|---|---|---|
| `Get`, `pread` | 9.7 to 10.0 | |
| `MultiGet` of 32 | 8.9 to 11.7 | No clear gain: uniform keys share no block. |
| Index restart interval 8 | 8.5 to 9.1 | **Chosen.** |
| `mmap` | 6.7 to 7.2 | Rejected: an I/O error becomes SIGBUS instead of a quarantine, and the goal is met without it. |

Aligning blocks to pages came later. In four alternating runs with 12 million records and 150,000 reads/s a store, it took 1.92 to 1.98
cores instead of 1.95 to 2.04, for 2.5% more disk. The medians differ by 3.5%, and the ranges overlap. We keep it because an uncached
read then also needs one page instead of two, which we did not measure.

**Catch-up** took 4.95 s with 4,096 records in flight. With 8,192, and fetches on the reader pool, it took 3.0 and 3.3 s,
of which about 1 s opens the database. Two further runs, in which the VM waited 37 and 157 CPU-seconds for its host
(otherwise 1 to 3), took 6.0 and 5.4 s: a miss. A smaller log would shorten the opening, but would double the file count
that reads search, and was not tried.

**Uncached reads** are bounded by the one disk under all three stores. Going from 8 to 32 threads a store did not raise
that bound: 105,000 reads/s in the first run, some of them cache hits because of the hedging, and 58,000 to 74,000 in the
second, on a contended host. A cold takeover of 500,000 flows would take 7 s on that disk.

**3,000 proxies.** A client asks an idle, healthy store for its status every 10 s, since requests find failures sooner
than heartbeats would. 6,000 connections cost a store 0.03 cores and about 37 kB each (488 MB, against 267 MB
in a run with 8 clients). At 4 workers a proxy there would
be 15,000, or 550 MB by extrapolation, so sharing connections between a proxy's threads was not worth a handoff on the
takeover path.

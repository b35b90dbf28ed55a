# Store catch-up time

**Problem.** Catch-up after a 10 s outage met the 5 s goal in only 2 of 4 runs, and entry 0053 blamed a contended host.

**That explanation was incomplete.** On a quiet host, killing the store after 6 s of load instead of 8 gave 5.0, 5.2 and
5.7 s. At 40,000 writes/s the 64 MB log fills in about 8 s, so the earlier runs killed the store near a flush, and the
fast ones probably had an almost empty log. With a fuller log, opening the database took 2.6 to 3.2 s, not 1 s. Two thirds
of its CPU time went into inserting the log's entries into RocksDB's skip lists.

| Option | Measured alone | Verdict |
|---|---|---|
| Insert hints for each key prefix | Replay of 240,000 records: 1.2 to 1.9 s, against 1.9 to 2.4 s | **Chosen.** |
| Also sorting each batch | 1.2 to 2.0 s | No gain: a batch has under one record for each prefix. |
| A 32 MB log | Not measured alone; it halves the most that is replayed | **Chosen.** |
| A 16 MB log | Not tried | A read checks the key range of each file of its segment in turn, and there would be four times as many. |
| A memtable of our own | Not tried | Its iterators need RocksDB's arena, which has no public header. |

The replay times are CPU times from 3 runs of `alternatives/0054-memtable-options.cc` on 2 busy cores. More flushes also
mean more compactions of the digests, so their files are now 1 MB, and a compaction rewrites only the latest.

**Result.** 3 alternating runs with 86 million records on a 32-core VM (commands in `docs/store.md`). A kill after 7 s
finds either log at least two thirds full. The later commit also has the batching of entry 0073, and jemalloc.

| | 8687672 | 6a2de8b |
|---|---|---|
| Catch-up, s | 4.95, 5.04, 6.13 | 3.22, 3.47, 3.60 |
| of which opening, s | 3.0 to 3.1 | 1.4 to 1.6 |
| of which copying, s | 1.8 to 2.8 | 1.5 to 1.9 |
| Cores per store at 90,000 reads/s and 4,000 writes/s | 2.2 to 2.5 | 1.7 to 1.9 |
| Cores per store at 300,000 reads/s and 40,000 writes/s | 5.7 to 6.0 | 5.0 to 5.7 |
| Read p99 at that load, ms | 3.5 to 3.7 | 7.1 to 7.8 |
| Write p50 at that load, ms | 3.8 to 4.0 | 11.2 to 11.5 |
| Write p99 during catch-up, ms | 20 to 31 | 44 to 65 |

Batching doubles the delay of a read, which adds 3 to 4 ms to a cold takeover's budget of 500.

**The hints caused a crash,** which only the 30-minute soak found: a store aborted in RocksDB's skip list while it caught up. Creating a
segment deletes its range of digests, and RocksDB 7.8 keeps range deletions in a second skip list but uses one table of hints for both.
The first digest of a segment has the key at which that range starts, so its insertion followed a hint into the wrong list. Only
records have hints now. The figures above are from before that change.

**A read is still about three times its roofline.** Only its wake-ups became cheaper. The largest item in the readers'
profile remains RocksDB's index search.

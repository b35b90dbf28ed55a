# Store layout: the flow ID is the key, the partition and the expiry unit

**Problem.** A replica holds 86 million records (17 GB) and turns all of them over every 6 hours. Expiry must not rewrite
live records, and two replicas must find a difference of one record without reading the rest.

**Keys.** A flow ID starts with 16 bits of creation slot and 8 bits of shard. Taking the partition from the shard's top
6 bits makes the unchanged ID a path in a prefix tree: segment (17 minutes), slot (2 s), bucket (one partition of a
slot). The first plan was to prefix keys with the full 32-bit slot. That needs a clock on every read to expand the
truncated slot, and a store with a wrong clock would then answer "absent". Treating the 128 segments as a ring of
36 hours needs no clock, and is safe because no record lives longer than 24 hours.

The price of a partition that follows the shard: an endpoint always maps to one partition, so with more than 3 stores a
phone whose partition has lost its quorum cannot get around that by retrying.

**Expiry.** These options were reasoned from RocksDB's behaviour; only the last was built.

| Option | Verdict |
|---|---|
| Compaction filter or TTL | Frees space only by rewriting files. |
| `DeleteRange` for each expired slot | The tombstone for the oldest keys shares a file with the newest keys, so that file overlaps the whole level and compaction rewrites live records. |
| `DeleteFilesInRange` | Leaves a remainder, so digests and disk contents disagree. |
| One column family for each segment, dropped whole | **Chosen.** No tombstones, and digests always equal the disk. It holds up to 17 minutes (5%) of expired records. |

Segments are never compacted: their files are disjoint except at the slot that was being written, so a record is written
twice (log and table file) and never again. Bloom filters cover the overlap that catch-up causes.

**Digests** (count, sum of hashes, latest expiry) are stored for each bucket in the records' own write batch, because
recomputing them at start would read the whole disk. A sync descends only where digests differ, and at a bucket sends the
IDs that it already has. `RepairTrafficFollowsTheDifference` bounds the replies among three replicas with 10,000 records
(570 kB): under 500 bytes for a round without a difference, and under 10 kB to repair one record.

Stored digests have a hazard: a digest that outlives its records hides their loss from every sync, and RocksDB opens a
database with a truncated manifest without complaint. Opening therefore compares each segment's digests with the entry
counts of its files, and a scrub thread reads all records every 3 hours.

**Full disk.** All three disks hold the same data, so they fill together. Reopening the database after a failed write,
the obvious recovery, would fail too and stop reads, and with them takeovers. A store instead refuses records below a
reserve, keeps a failed database open for reads, and reopens it once there is space.

The test on an 8 MB tmpfs then found that the store still died. RocksDB wrote a warning to its `LOG` file on the same
full disk, and Debian's build, which has assertions enabled, aborted on the next line. Its log now goes to ours.

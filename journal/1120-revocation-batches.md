# Revocations in signed batches

## Problem

Each revocation was two signed JSON values in etcd. At each change, every node compared all of etcd's values, rebuilt its lookup maps, copied the set three times and rewrote
one file; at a start it verified one signature per value. Entries never ended. The table at the end has the cost, measured with `bench/revocations.py`.

## Design

The set has 256 buckets, by a hash of the canonical identity. A **batch** is one bucket's entries, sorted, under one signature. A command rewrites the buckets that it changes.

- **Merge.** Batch B *covers* A if B has each entry of A with at least its version, or has dropped it as expired. A copy keeps the batches that no other covers. That is a function of content, so
  it does not depend on order, and needs no list of deleted batches. Concurrent commands leave two batches in a bucket; lookups read both, and the next command joins them.
- **Lookup** is a binary search in the signed bytes. An entry costs its 33 bytes, its serial number and a 4-byte offset, and a view for the workers is a copy of 256 pointers.
- **Difference.** Peers compare a digest, then their lists of about 256 IDs, and send what the other lacks. A change costs one batch (130 kB at a million) on the wire and the disk. An idle poll is 26 bytes.
- **Expiry.** A batch states the time up to which it has dropped entries, so a replayed older one is covered. Lookups use no clock. A command drops an entry a day after its certificate's
  expiry by both its own clock and the cluster's, in the buckets that it changes and in 8 others. A restored identity's entry stays, or a backup would revoke it again.
- **Versions** are the later of the wall clock and one more than any known version, so a command with a slow clock still supersedes what it has seen.

| Other option | Why not |
|---|---|
| One batch per command, merged into an index | A million single commands leave a million signatures, 130 µs each at a start by the table below. Compaction needs tombstones for batches, and the index is a second copy. |
| A Merkle tree over single records | It fixes the transfer, but not the signatures or the 1.5 kB per entry. |
| Batches in etcd | 33 MB in every node's mirror and in each listing, and a 130 kB revision per change against etcd's quota. Commands had to reach nodes without etcd anyway. |
| Nodes re-sign a merged set | A node's key could then remove revocations. |

These were rejected by estimate; none was built.

## Earlier releases

A node cannot sign, so it converts each stored record into a batch of its own in memory, and keeps the signed original to pass on. The first change for which no node answers in the protocol of 0.4.0 rewrites
those buckets, which covers the originals; the command then deletes them from etcd. Until then a start costs what it did in 0.4.0, and the cluster can be rolled back. While an old node answers, commands write
records that it understands, without the summary that only 0.3.0 read. Once batches exist, stores refuse the old protocol, so an old proxy that was stopped cannot start without them.

Two differences from 0.4.0 are on the safe side: a serial number that a command of 0.3.0 restored after one of 0.4.0 had revoked it is revoked, and so is an identity that was restored before 0.4.0 if a copy from before that restoration returns
after the rewrite. Taking a summary's restoration at its version instead would have let it restore another spelling, which 0.4.0 kept revoked.

## Measurements

Four cores for the whole cluster and the command, on a machine with other load. Times are the median and the slowest of 10 commands (2 for 0.4.0, 5 with 24 proxies). The cut-off is the first denied handshake, polled about every 70 ms.

| | 0.4.0, 100,000 | 100,000 | 1,000,000 | 1,000,000 serials | 1,000,000, 24 proxies |
|---|---|---|---|---|---|
| Import | 306 s | 1.5 s | 6.0 s | 8.3 s | 9.3 s |
| `flow revoke` | 27, 29 s | 0.13, 0.15 s | 0.31, 0.38 s | 0.43, 0.45 s | 0.38, 0.43 s |
| Cut-off | 23, 25 s | 0.15, 0.20 s | 0.34, 0.42 s | 0.43, 0.49 s | 0.36, 0.41 s |
| A proxy's start, beyond 0.18 s | 13.6 s | 0.05 s | 0.14 s | 0.27 s | 0.23 s |
| The same with an empty disk | 16.5 s | 0.11 s | 0.29 s | 0.60 s | 0.36 s |
| Bytes per entry after a start | 1,460 to 1,950 | 42 to 45 | 41 | 73 | 41 |
| The same after the import | 1,890 to 2,040 | 74 to 77 | 43 to 45 | 76 to 86 | 43 to 86 |

0.4.0 got one record per identity, half of what its commands write, and was not run with a million. With those 100,000 records only in the plan, the new command took 25 s to send, verify and rewrite them, and 0.11 s from then on.

**Limit.** A start hashes 33 MB twice, for the ID (SHA-256, 1.3 GB/s here) and the signature (SHA-512, 0.46 GB/s), and verifies 256 signatures: about 0.13 s, against 0.14 to 0.23 s measured. The command pays the same to load the plan's copy,
which is about half of its time. Loading only one bucket would save that, but confirmation by one digest needs the whole set.

## Size: a miss

The goal was under 1,900 lines for time and revocations together. Revocations have about 2,140 (`wc -l`), against 1,381: 320 are the two new inputs, 200 serve 0.4.0 and its records, and 1,620 do what the old code did. Time has 920.
The old code was short because etcd and JSON were its format, transport and storage, which was also what made it slow.

## What went wrong

- The admin port preferred protocols in alphabetical order, so commands negotiated version 1 with new nodes and silently wrote the old format. Most tests still passed; the one that looks into etcd did not.
- Sending pages in a fixed order can stall: each side may keep sending a page that the other has superseded. Pages now rotate.
- The first benchmark showed a cut-off of 10 s, which was the timeout of `probe` for an admitted phone without a core.

# Copies in the partner

## Problem

A guest needs its record in the partner's stores. The copy must cover old records, survive any fault in either cell, cross the regions about once, and
have a lag that can be trusted. The stores could already compare digests of 2 s slots and fetch what differs, but those digests covered all of a store's records.

## Design

**Digests by home.** A store keeps one digest tree for each cell whose records it has. Repair and moves add the trees up, so they treat copies like any record. A guest cell
sees only its own tree, and cluster time's rules on the newest record read only the local one. On disk the home is in the upper bits of a digest's key, which are 0 in every
released database, so nothing migrates. A quota for each guest came free with the trees.

**A stream and a comparison.** The stream sends each commit's records, and never retries: any failure drops it, and marks the partitions for a comparison. A partition's lag is the age of the stream's oldest unconfirmed
batch only if a comparison has finished that began while this stream was running. Otherwise it is the age of the last such guarantee, or of the oldest slot that a comparison found missing.
No position is stored, so a restart, a lost disk, a move and a new partner are all the same case.

**One crossing.** Any of the partner's stores takes a batch, and writes it to the replicas over the links that it already has. A `QuorumClient` there would have sent statuses under the store's name, and so mixed into the samples of its clock.

**The sender** is the first replica of a partition that says it reaches the partner. Two senders only cost duplicates, so nothing is agreed. Replicas pass the lag to each other in their statuses, so a successor starts from the true value.

**The receiver sets the pace** by not reading the connection. Refusing would have turned an overload into comparisons and repeated records.

## Options

None of these was built; the figures are counts.

| Option | Why not |
|---|---|
| Comparisons alone, twice a second | One mechanism, but five round trips, up to 15 kB of slot digests for each pair of stores each time, and the open slot's records cross up to four times |
| The partner pulls | It reuses the sync, but nobody reports the lag while the partner is down, and the home must serve reads to another cell |
| The proxy writes to both cells | Each record crosses three times, and a proxy's crash or a cut loses it for good |
| The sender writes to three replicas itself | Three crossings |
| A stored position in a log | A log for each replica, whose positions mean nothing after a lost disk or a move |
| Ask which records of a differing bucket are missing | It saves a few buckets at each end of an outage, and costs a round trip and a kind of read |

## Measurements

`store_benchmark --stores 6 --proxies 6 --records 1500000 --writes-per-s 4000 --reads-per-write 3 --reads-per-s 0 --duration-s 10 --partner-rtt-ms 80`, on six CPUs. The partner has the same load of its own. One run:

| Phase | Duration | Records sent a second | Lag: median, maximum | Both cells' write p99; read p99 | Cores of one store: home; partner |
|---|---|---|---|---|---|
| A new partner | 29 s | 54,900 | Unknown until the end | 45 ms; 9.7 ms | 0.11; 0.25 |
| Steady | 10 s | 4,034, and 776 kB in both directions | 0.45 s, 0.61 s | 44 ms; 9.5 ms | 0.095; 0.105 |
| One home store killed | 10 s | 4,085 | 0.46 s, 0.97 s | 45 ms; 9.5 ms | |
| Link cut | 10 s | | Grows to 10.2 s | 45 ms; 9.5 ms | |
| Link restored | 2.8 s | 23,300 | Up to 14.2 s, then under 2 s | 47 ms; 10.2 ms | 0.11; 0.22 |

The limit of the first phase is the configured 60,000 a second. After the cut, 70,000 records crossed for 52,000 new ones, because whole buckets are sent, and the stream runs beside the comparison.
The median lag is 200 ms of batching, 80 of round trip, up to 40 of commit, and up to 280 until a peer's status has it.

## What went wrong

**All senders filled the same store.** The first version sent a bucket to the replica that it had compared, and filled a new partner at 22,000 records a second. The stores now take turns. That let one store which cannot reach its
peers break every stream, so a store that has failed is avoided for 10 s.

**The lag omits a record that missed its sender.** A test of moves first required that the lag cover every acknowledged write. It passed, and failed after an unrelated change of timing: two replicas had acknowledged
a write that the sender rejected for its older map, and the sender got it from a peer a moment later. Covering that would make the lag the age of the last repair, 5 to 10 s, at all times. The test and the manual now count from the
time at which the sender has the record.

300 seeds of random pauses, full and stalled disks, cuts, restarts, lost disks and added stores in both cells found no other record that the lag did not cover. Three of them run in CI.

# 1662: A lag that covers every write

**Problem** ([1480](1480-copies-in-the-partner.md)). One replica of a partition copies it, and the lag was that of its stream. A quorum need not include that replica. With a broken link from a proxy, or during a partition's move, the metric said
0.5 s while acknowledged records had been missing in the partner for up to 10 s. An operator decides by it whether a cell can be given up.

| Option | Counted | Verdict |
|---|---|---|
| Add the age of the latest repair | The lag is 5 to 10 s at all times | True, but it says nothing |
| Compare the digests of closed slots in each status | 2 to 3 s at all times; an open slot's digests always differ | The same, less so |
| Two senders for each partition | Every quorum has one. Twice the bytes between regions, and half the partner's rate | Too costly |
| The proxy reports the replica that it missed | Free while all is well | Hides the record if the proxy fails too, as in a zone's loss |
| **Each replica follows the writes that it has acknowledged** | Two reads of a resident record for each flow, in batches, inside the cell | Chosen |

`WriteTracker` keeps a write until the partner is known to have it: a store has shown the record at some time, and has later reported, as the partition's sender, that it has copied all it had then. If the sender or the map changes first, the
question is asked again. A store's lag is at least the age of its oldest such write. The question is the existing read request, so the protocol is unchanged.

A first sketch released a write as soon as the sender had it. That hides a record that repair has just delivered, and one whose sender fails before it has sent it.

The unit tests' check now counts from the write, with no allowance for repair. That includes the random faults in both cells, which had 15 s. 300 seeds of those pass.

`store_benchmark --stores 3 --proxies 3 --records 50000 --writes-per-s 4000 --reads-per-write 3 --reads-per-s 0 --duration-s 8 --partner-rtt-ms 80`, on three CPUs of a busy machine, two runs each in turn:

| | Before | After |
|---|---|---|
| Cores of a home's store, steady | 0.086, 0.105 | 0.122, 0.113 |
| The same, while the partner is cut off | 0.090, 0.113 | 0.127, 0.139 |
| Lag, steady: median; maximum | 0.40, 0.42 s; 0.60, 0.60 s | 0.53, 0.54 s; 0.68, 0.66 s |
| Maximum lag with one store killed | 0.75, 0.78 s | 0.96, 1.08 s |

**Limits.** The record still waits for repair; only the metric has changed. The list is in memory, so a record that missed its sender is hidden until repair if both other replicas restart meanwhile. A write that the sender's own lag has covered for 30 s is
dropped from the list, which bounds it during a cut.

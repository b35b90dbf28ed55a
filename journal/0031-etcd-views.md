# Membership views over etcd

## Lease expiry

**Problem.** A deleted registration can mean a dead node or a faulty etcd, and a watcher cannot tell which.

A threshold alone ("ignore the loss of over half") fails, because leases expire one by one and the first half would be gone
before it applies. So every expired member stays for half a TTL, which is longer than a live node needs to notice and
register again. If most are missing they stay for six TTLs, and if all are, until one returns. A dead proxy thus leaves after
at most about 15 s; takeover never waits for that. A clean exit writes an empty value, which removes the member at once and,
unlike a deletion, is still visible to a watcher that lists the keys again.

## Restore from a snapshot

etcd 3.4 then reuses revisions. Comparing revisions is not enough: the new history can pass the old one before a watcher
reconnects, which `RewritesStateLostInSnapshotRestore` arranges. Listing after every reconnection is correct but expensive
(below), and a member's failure would make a third of all proxies do it together. A watcher instead asks for the key count
and the newest entry as of its own revision, and lists only if they differ.

A restore would also undo revocations. They and the partition map carry versions and are never deleted, so a watcher keeps
the newest and writes it back. A revocation is still lost if no proxy that saw it is running after the restore.

## Watch fan-out

**Problem.** Each expired lease is its own revision, and so its own JSON message to each watcher: 3 million messages when
1,000 of 3,000 proxies expire. `alternatives/etcd_watch_fanout.cc` measures etcd 3.4.23's CPU time with 3,000 keys, 1,000
deletions and 40 watchers. It is one run on 2 busy cores; the 1,353 ms with no watcher are subtracted.

| | Per watcher | Extrapolated to 2,000 surviving watchers |
|---|---|---|
| Stay connected | 137 ms | 274 core-seconds, due within 3 s |
| **Disconnect after 20 rapid messages, and resume later from that revision** | 42 ms | 85 core-seconds, over 30 s |
| One list of 3,000 keys | 59 to 70 ms | 120 to 140 core-seconds |

etcd batches the events of a watcher that is behind, and the random delay (up to 10 ms per proxy) spreads the rest. The cost
is a view of the proxies that lags by up to 30 s in a burst at 3,000 proxies, and by 0.24 s at 24. Revocations have their own
watch, which never pauses. The cost is still quadratic, and starting 3,000 proxies together costs up to 200 core-seconds of
lists. Beyond that size, one node should publish a compact membership value; that was not built.

## A silent member

A watch on a paused member looks idle. Each node therefore makes a linearizable read after 2 s without a response, and moves
all its connections after a further 1.5 s. In that case a revocation takes about 3.5 s plus any election, not under 2 s.
Probing often enough to close that gap would cost etcd over 6,000 requests a second at 3,000 proxies.

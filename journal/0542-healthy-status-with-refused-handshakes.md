# `status` was healthy while handshakes were refused

**Found by** two testers (models).

| Trigger | Refused | Cause |
|---|---|---|
| `fsync` blocks on two stores | 14 of 14 | A store judged its disk when a commit ended, and a stalled commit does not end. |
| A firewall keeps proxies from two of five stores | 13 to 15 of 32 | The only check was `sigedge_store_write_quorum`, which is 1 if any one partition has a quorum. |

**Fix.**

- A commit that has run for 2 s, which is a client's timeout, makes the store unwritable and unready until a commit is on time again. A store also syncs an empty batch every
  5 s, so an idle one notices a stalled or full disk.
- Proxies export how many stores they cannot reach and how many partitions they cannot write. `status` fails on either. That also reveals a proxy with a map that no store has.
  It makes this check only if every store is ready, because a store that is down already explains it, and it allows a proxy 3 s to reconnect.
- A client asks a store for its status every 500 ms until that status is from the current map. It used to keep the old one for up to 10 s, which would have been a false alarm after `add store`.
- The check of a store's cluster time from [0503](0503-second-cluster-time.md) gets the same 3 s: a store can be ready a heartbeat before its time is confirmed.
- `status` also fails for a plan without an active proxy or gateway, and for a spare one that serves.

**Cost.** One sync every 5 s on each store. `status` takes 3 s longer when it finds such a proxy.

**Tests.** `DegradedReplicaTest.IdleStoreWithStalledDiskIsNeitherReadyNorWritable`, and the first three in `test_store_faults.py`. All fail on release 0.3.0.

# Judging the promises from outside, in constant memory

## Problem

The checker may not trust a proxy, must keep up with a million datagrams a second, and must work
when phones and stores are on 100 machines. A full history for offline checking would be tens of
gigabytes.

## Decisions

| Check | Options | Choice |
|---|---|---|
| Messages | Keep all; keep a window | A queue per thread, judged 12 s after the send. Only undelivered entries outlive it, so any other late arrival is known to be a duplicate |
| P3 | Remember every (flow, epoch, number); check I1 and I2 | The invariants. With a fixed epoch, two proxies hit the same number on the same flow only by chance, but the shared epoch shows in the first reply |
| Replay | Look for duplicate messages; count keepalive replies | Replies. The gateway's duplicate suppression hides a replayed message, so the first option cannot see a missing I3 or I4 |
| P1 across machines | Flow IDs (640 MB for 10 million); an invertible Bloom filter; fingerprints | Rice-coded 32-bit fingerprints: under 2.15 bytes each for 100,000. The filter's size follows the difference, which is unbounded while a store is down |
| Uplink across machines | Compare two machines' clocks; forward to the sender's shard | Forward. Clocks agree only within tens of milliseconds, and some tests skew them |

P2 has conditions, so the checker derives them from the recorded fault intervals. Counting the nodes
that failed *anywhere* in a message's window would exempt a whole rolling restart; it counts those
that are down at one instant. An outage that never ends is a violation, or killing every proxy would
pass.

## What went wrong

- The mutation without duplicate suppression first **passed**. Its scenario duplicated datagrams,
  which replay windows drop before the message layer sees them. Lost acknowledgements exercise it;
  with 5% loss it is caught.
- A message that arrived after its 12 s was counted as delivered but left out of the delay figures,
  which capped the reported maximum at 11.9 s.
- A run abandoned for generator lag reported its messages in flight as lost.
- The limit on memory growth passed when there were no samples.

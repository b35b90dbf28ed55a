# A minority of the stores started a second cluster time

**Found by** a tester (a model), on real processes with shifted wall clocks.

- Two of four stores restarted 7 h ahead while cut off for 4 s. They kept that time and deleted their records. A third store's restart spread it, and 20 of 20 flows were absent.
- A host with two of six stores rebooted 1 h ahead. Phones lost 63 and 68 requests after the cut had ended.
- After cluster time stepped back, a proxy granted 0 of 10 handshakes to an identity that it had served before.

## Cause

Journal 0052 designed the clock for three stores, where "one peer" is a majority and a median is unique. With more stores, one peer's answer started a time, an even
split had two medians and never ended, and a starting store took the first time that it heard. The wall clock also won over a running proxy whenever it was later. The
identity limiter ran on cluster time, under a comment that it never decreases, which journal 0154 had made false.

## Fix

`StoreClock` counts the map's stores that are not lost.

| Step | Rule |
|---|---|
| Start | Wait until every peer has answered or failed. Then take the running stores' median, or else running proxies' time, or else the wall clocks of a majority. |
| Wall clocks in doubt | Wait 60 s for more stores if no majority agrees, or if the majority is one host or zone. Then take the earlier time. |
| Run | Move only if a majority is on one side of this clock. |
| Split | After 12 s without a majority, follow the proxies' median, within the stores' range. Without proxies, take the earlier time once all stores answer. |
| Expiry | Delete records, or skip them in a sync, only while a majority is within 2 s. `status` fails otherwise. |

The second row closes the lead that the first host after a power failure sets the time with its two stores. The limiter gets monotonic time. A search for other
conversions of cluster time to monotonic time found no limiter or backoff.

Proxies are counted by certificate name, and a store's requests no longer count as a proxy's. In an even split each store would otherwise hear more of the other
side than of its own, and both sides would change over.

A tester then found three faults in these rules; [0601](0601-provisional-cluster-time.md) has the corrections.

## Two exceptions to "a running node outranks a wall clock"

Both apply only if a single proxy reports its time.

- It cannot put the time more than 90 minutes past the wall clocks, or before a stored record's creation. One stolen proxy could otherwise delete every record.
- If it is up to 60 s behind a majority's wall clocks, they win. In simulator seed 1829 of journal 0052 that proxy had been frozen. Such a step is within the expiry margin.

## Rejected

- **Breaking ties by store name.** In the tester's case store:0 has the wrong time.
- **Always taking the earlier time.** It deletes nothing, but a frozen virtual machine with two of four stores would set the whole cluster back.
- **Making phones confirm a step forward,** which the tester also proposed. A proxy has only the stores' time, and no minority can give it a later one now.

## Cost

- Stores that restart without a running store or proxy need a majority, where two sufficed. `drain --lost` reduces the count.
- Without a majority, expired records stay on disk.
- A majority on one host or in one zone that starts alone waits 60 s.
- A store of an earlier release can still start a second time until it is upgraded.

## Tests

`FourStoreTimeTest` and `ClusterTimeTest`, whose 8 cases all fail on release 0.3.0, and `FlowIssuerTest`.

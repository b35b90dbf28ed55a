# During an upgrade, one store's pause set cluster time back

**Found by** a tester (a model), on real processes with correct clocks. Two upgraded stores started, and then proxies that send no origin. One store was paused for 78 s, 2 s later.
Cluster time stayed 70 s behind, and 66 and 36 of 168 requests were lost.

**Cause.** 0732 lets such a proxy replace only a time that it never had. Its first status request has no time, so the store learned that they agreed only from the second, 10 s later.
That one waited in the socket, and looked like an older time.

**Fix.** A proxy that asks without a time takes its time from the replies. A store that answers with a provisional time now counts that as agreement. A store that has no time yet does not.
The tester proposed ignoring samples after a gap in the store's ticks, which needs a threshold and misses a frozen sender.

**Cost.** Such a proxy may take a running store's time instead, and then no longer passes it to a restarted store that answered it. The running store does so when they connect.

**Tests.** `ProvisionalTimeTest.LateFirstTimeFromAnEarlierReleaseIsIgnored`, which was 70 s behind without the fix, and `EarlierReleaseOverridesAStoreThatHadNoTimeToGiveIt`.
The tester's script lost 0 of 168 requests in both of two runs, and 600 seeds of the randomized test pass.

## A new time from an earlier release was final

The same tester restarted a store of 0.3.0 and an upgraded one 10 h ahead, and they reached the others 10 s late. All nodes followed them, and 162 of 168 requests were lost. 0732 caused this.

**Cause.** The upgraded store adopted the other's time, which was under a second old. It had no origin, and so counted as final.

**Fix.** A peer that this store has seen without a time makes no time final. The tester's script lost 0 of 168 requests in each of six runs, and the 600 seeds still pass.

**Cost.** If that peer had its time from running nodes, a right time is provisional.

**What remains.** A store that first hears from such a peer after it has started a wrong time cannot know that time's age, and keeps it.

**Tests.** `NewTimeFromAnEarlierReleaseIsProvisional`, which was 10 h ahead without the fix, and `TimeFromARunningEarlierReleaseIsFinal`.
`NewTimeFromAnEarlierReleaseIsProvisionalOnALateStore` is expected to fail.

## Restarted stores that are behind such a proxy

Two stores that restarted 45 s or 300 s behind kept their time against running proxies without an origin, unless a record disproved it. But a delay or a freeze only makes a time
look earlier. A later time from a proxy that never agreed now replaces a provisional one, within the 90 minutes that apply to every proxy. The stores would have taken it if the proxy had
connected before they started (`EarlierReleaseCorrectsAMajorityThatIsBehind`). The cost: a proxy of 0.3.0 that took a wrong, later time from stores of 0.3.0 can now pass it to starting stores.

## Why the two other cases have no fix

A message of 0.3.0 has a time and nothing else. Each pair of histories gives the upgraded stores the same disks, clock readings and messages, and needs opposite decisions.

| The stores must yield | The stores must keep their time | Expected failure |
|---|---|---|
| They restart 45 s ahead, and then hear from running proxies. | They restart with right clocks, and then hear from proxies that were frozen for 45 s. | `EarlierReleaseCorrectsAMajorityThatIsUnderAMinuteAhead` |
| A store adopts a time that stores of 0.3.0 began 5 s ago, 10 h ahead, and then hears from a node with the right time. | Those stores have had the right time for a week, and that node's is 10 h behind. | `NewTimeFromAnEarlierReleaseIsProvisionalOnALateStore` |

The present rules protect the right column, where yielding would step a right time back.

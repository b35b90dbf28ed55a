# A pause, or a clock error under a minute, moved cluster time

**Found by** a tester (a model), on real processes. The rules of [0601](0601-provisional-cluster-time.md) and [0605](0605-running-store-followed-a-provisional-time.md) caused the first fault, and left the second.

- With correct clocks, one store was paused for 70 s while its time was provisional. Cluster time went back by 70 s, and 80 of 320 requests were lost.
- Two stores restarted 45 s behind, and reached the running nodes 5 s late. Every node followed them, and 80 of 240 requests were lost.

## Cause

The stores guessed which of two times had run for longer: "the earlier one, if by more than 60 s". A request that has waited in a socket looks like an earlier time, and an
ordinary clock error is under 60 s. No threshold separates the two. This was the fourth fault of the clock, and each earlier fix had refined the guess.

## Fix

The nodes now say it. A time's **origin** is its value when stores took it from their wall clocks, and its **age** is the time minus the origin. Clocks that agree
share their earliest origin. These are the invariants:

1. A store's time changes only towards a majority or, while it is provisional, to a time of a greater age.
2. A sample's age is a lower bound. A late message or a frozen machine understates it, so neither replaces a time that it shared, and two stores never replace each other's.
3. A provisional time yields before it answers the older one's request, so no running node sees a majority for it.
4. A time whose age is an hour is never provisional, so a restart in an established cluster gives no single node any power.

**Rejected.** Ignoring requests after a gap in the store's ticks, as the tester proposed, misses a frozen sender. Confirming an offset with a second request does too, and neither helps with
the second fault.

**Wrong first version.** A time from an earlier release has no known age, and is final. The first version also took a wall clock for such a time if it had won over a sole proxy. The randomized
test failed for 6 of 300 seeds; 600 pass now.

**Regression.** It also ignored nodes that send no origin. A second tester (a model) restarted two upgraded stores 10 h ahead beside such nodes, and 232 of 240 requests were lost.
For those nodes the previous guess remains, unless the node has agreed with this time before. During an upgrade, an error under 60 s, or a clock that is behind but precedes no record, can therefore still move the time
(expected failure: `EarlierReleaseCorrectsAMajorityThatIsBehindOrUnderAMinuteAhead`).

**Cost.** Status messages have a 13-byte extension, which 0.2.0 and 0.3.0 skip and 0.1.0 is not sent.
A node that was frozen while all others restarted has the older time, and can set them back as far as their newest record. While a time is provisional, a store's key can replace it, and a proxy's by up to 90 minutes.

**Tests.** `TimeOriginTest`: one case for each fault, and one that restarts, pauses and cuts off random stores with random clock errors while one store and a client keep running.

# A MESSAGE got 200 and missed one of a user's devices

**Found by** a tester (a model): with one gateway cut off from two proxies, 21 and 18 of 360 deliveries were missing.

**Cause.** Gateway failover rests on tm's retransmissions. The first 200 ends them on all branches, so a branch whose first gateway could not reach its device got no second one.

**Fix.** The selector keeps each branch of a forked request other than INVITE. Once one has a 2xx, `forks.cfg` repeats the others every second, each time through the next gateway, until they have a final
response, or for 32 s.

**Rejected.** The first idea, and the first test, had the gateway refuse a MESSAGE at once if it lacks a trunk. That misses the 2.5 s before a trunk times out, and a gateway that dies with the branch.

**Cost.** One more copy of each branch in shared memory, which counts against the sender's share. A 200 still means only that one device has the request: one that no gateway reaches misses it.

**Test.** `test_kamailio_forks.py`.

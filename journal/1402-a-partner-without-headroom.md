# 1402: A partner without headroom

**Question.** [With room](1401-guests.md#on-36-machines), a partner's own phones notice nothing. What if its links cannot carry the arrival?

**At 2.8 times its own packet rate, they now lose nothing. At 2.0 they lose routes and a few messages, and at 1.4 the partner collapses.**

## Method

Two regions of three proxies, with 1,000 keepalives a second at each. One region is killed, and the other's links are limited, with one queue of 8 s for both directions. A proxy's own load is 1,830 packets/s.
These are single runs on two CPUs. The first column had 60,000 phones and rounds of 30 s, and the second half of each, so only their packet rates are equal.

| Links | First design: own messages lost; their p99; slowest guest | With both changes below |
|---|---|---|
| 2.8 times | 0; 1,417 ms; 3.6 intervals | 0; 285 ms; 2.5 intervals |
| 2.0 times | 833; 8.8 s; 36% still outside at the end | 9; 5.5 s; 2% outside. 6,731 own routes were evicted |
| 1.4 times | 14,342; 8.9 s | 11,899; 9.3 s |

The two changes were not run apart.

- **An idle phone probes less:** at once, after half a round, and then once a round. It had sent three probes in its first 4 s, and a refused probe has already crossed the link.
- **The arrivals' rate starts at a fifth of the need, and grows by 30% a second.** A proxy that had never been saturated admitted all at once, and learned its limit 3 s of queue later.
  A phone that is refused in those first 6 s is still in time at its second probe. The allowance for new routes was not used for this: by its arithmetic, it converges to two thirds of the need.

**That ramp first followed the admitted rate,** and so fell back whenever it had caught up. An idle partner then refused probes throughout the round, and 94 of 45,000 guests were late, by up to 12 s. It now grows while the surge lasts.
With that, every copied phone of the same run was a guest within 33.5 s, and 3 got their second route up to 0.9 s late. On links of 2.8 times, own phones still lost nothing, but their p99 was 619 ms, and 219 of the guests' messages were lost.

## What stands in the way

At 1.4 times, the probes alone add 18 to 36%, before any sender, and the queue reaches 8 s. The partner's own phones then search too, and the link never drains. Refusing cannot help, because it happens behind the link.
The phones would have to know the partner's room beforehand, and spread their first probes by it. But a proxy learns its capacity only by being saturated, so the operator would have to state it.

At 2.0 times, all guests fit only with the link full, and evictions do not prefer them to the partner's own phones.

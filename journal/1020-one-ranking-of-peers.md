# One ranking of peers

**Problem.** A proxy used a gateway until its trunk had been silent for 2.5 s, so a slow one cost more than a dead one. Offers were
ordered by probation, zone and hash, and by nothing measured. The scenarios are in `scenarios/gateways/`: 30,000 phones and 10,000 messages/s, or 300
calls/s, on 4 cores. Delays are added delays. The new figures include the core's side of the change, which moves the downlink.

| Case | 0.4.0, one run | Now, two runs (one for calls) |
|---|---|---|
| Slow: 10, 5 and 2% of a core | 1,976 of 11,273 calls fail; ringing after up to 1,551 ms | None fails; up to 302 ms |
| Lossy | 2,318 lost, 701 duplicates; p99 4,489 ms | None lost, no duplicate; p99 6 to 7 ms, at most 224 ms |
| Flapping | p99 1,270 ms, at most 1,539 ms | p99 5 to 6 ms, at most 321 ms, and only in the first pause |
| Crashed, then silent | 993 duplicates; p99 2,949 ms, at most 3,863 ms | 126 to 138 duplicates; p99 6 to 7 ms, at most 891 ms |

The duplicates of the last row are SIP retransmissions, mostly the core's: a run with only uplink had 2. On the lossy link, the p99 of single seconds was 98 to 180 ms in three of 40:
the first two of the loss, and the one in which the gateway's hold ended and it relapsed.

Those runs had two routes and alerts. With three routes, `silent-gateway` gave a p99 of 6 ms and at most 852 ms, and no delay from 300 ms after the stop. But
`gateway-crashes` then reached 2,534 ms. It kills a proxy first, and phones now learn of that up to a round late. Until then, one of their copies is lost, so the diversion of the other probably lacks its
quorum, and they may retransmit to the dead proxy. That is not traced. It is a known issue.

## The rule

`PeerRanking` gets one delay for each peer. A lost probe is a probe whose age grows, so loss needs no term of its own.

- **Relative to the median.** A cause that affects most peers, such as the measuring node's own stall, a general overload or its
  isolation, then demotes none. It also caps the slow peers at half.
- **Smoothed over 150 ms, with a margin of 40 ms.** A stall of 100 ms demotes nothing, and one of 150 ms does. With a ping every 100 ms, that meets the
  goal of 300 ms. A p99.9 of 100 ms would need detection in about 110 ms; we did not try it, since shared machines stall for that long.
- **Held for 10 s, doubling up to 40 s.** A lossy link is clean as soon as it is unloaded, so only a trial shows whether it has recovered.
- **Undone if the others become slow.** A cap alone is not enough: the demoted peer idles for its hold while the others are overloaded, and two peers swap roles for ever.
  After one such reversal only silence demotes. In the queue model of `peer_ranking_test.cc`, with 2, 3 and 9 peers at 0.95 to 3 times their capacity, a peer is demoted
  under 15% of the time, and a peer with a tenth of the capacity over 98%.

Not built: weights that move a fraction of the phones. A diversion needs both of a phone's proxies to make the same choice, which a yes or no gives them.

## Whose ranking

The first version (98172c8) let each proxy act on its own ranking. That was a wrong guess. A proxy whose own link drops packets finds gateways slow at
random, because each trunk stalls by itself, and the median does not see that. In `routes/two-slow-links` it delivered 537 messages twice. With the rule of entry 1021 it was still 5.

Now a proxy only votes. A silent gateway cannot count the votes on itself, so every gateway counts those on all, and reports the majority's. That costs
one round trip, and gives all proxies the same offers. One bad trunk is not avoided; the other copy covers it. One run of `routes/small/two-slow-links`
then had no duplicate outside the crash of a zone's gateway. The full-size scenario was not repeated for this entry.

The votes at first ended with a proxy's trunks. As those timed out, 2.5 s after a silent stop, the majority dissolved, and the remaining proxies
used the gateway again: the p99 of that second was 164 ms. A vote now outlasts the trunk.

## Pings

A ping on every trunk every 100 ms would be 2,900 packets/s each way for a proxy of the full deployment (8 workers, 36 gateway workers), 6% of its link. One per
gateway and proxy worker, to its workers in turn, is 720. Pinging only behind traffic would cost less, but a trunk there carries about 7 fragments a second, so the first
message on each would be late, however long after the stop. These rates are calculated.

The pings also serve the downlink. Each states when the next is due, so a gateway ranks a silent proxy last after 100 to 200 ms instead of 750 ms, and takes the
phone's third route. That needs no median, since nothing has to agree and two of three proxies may be silent. With fewer proxy workers than gateway workers it takes up to
100 ms more for each gateway worker.

With 20,000 phones on three routes and 2,000 messages/s, two of six proxies failed, and no message was lost. One run each:

| The two proxies | Downlink takeover: p99; longest | Uplink: longest |
|---|---|---|
| Crash together | 6 ms; 507 ms | 533 ms |
| Stop together | 13 ms; 503 ms | 537 ms |
| Stop 1.5 s apart | 6 ms; 9 ms | 540 ms |

The longest downlink delays equal the first timeout of 500 ms, and are probably those of messages that had both copies on the two trunks before the detection. Resending those at the detection would need an index of messages by
proxy, and was not built. The uplink waits for the phone's timeout.

## Minority and probation

There were three definitions: a gateway counted proxies, a proxy counted its gateways' zones, and a third flag covered the rejoining. Probation guessed, differently on
each side, which gateway had been isolated. Now a gateway counts zones, and keeps reporting a minority's count for 10 s. Entry 0430 rejected this, because a gateway cannot tell
its isolation from a restart of most proxies. That was fatal for deadline ranges, but is harmless in an order: if all gateways say so, they tie.

- A gateway's own pause of 1 s at first counted as a minority, so two paused gateways of three sent every new offer to the third.
- A cluster with one zone no longer has a minority. Its gateways had one by the count of proxies.
- Route lists have a rule of their own, about lost proxies, which is unchanged.

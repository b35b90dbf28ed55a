# P8's violations in `zone-kill` and `worker-outage`

**Found by** those two scenarios (0421, 0432).

**`zone-kill`.** Reading the code confirmed the suspicion of 0432. The checker credits a new route list only once it knows of a node's fault. `sigedge-load` told it only after the
whole event, which includes waiting for a Kamailio with 4 GB of shared memory to exit. It now does so directly after the signals.
The scenario needs 32 idle cores and was not run with this change, so it stays marked. There is no smaller test.

**`worker-outage`: open,** with no fix built. The answer to the challenge after a return from TCP to UDP is free for the phone, and the checker credits nothing for it.
Charging for it would leave a phone with an empty budget unreachable until its next round.

**Traced later.** All eight histories of one run have that answer. Most phones had moved to TCP as the outage ended, and returned within 200 ms because an acknowledgement arrived on UDP.
With six proxies, `network-outage` reports P8 for another reason: `sigedge-load` does not credit the challenge of a notice, although P8 does. One such phone
had sent 15 datagrams in two intervals, which is within the bound. We changed neither the phone nor the checker.

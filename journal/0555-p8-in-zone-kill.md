# P8's violations in `zone-kill` and `worker-outage`

**Found by** those two scenarios (0421, 0432).

**`zone-kill`.** Reading the code confirmed the suspicion of 0432. The checker credits a new route list only once it knows of a node's fault. `sigedge-load` told it only after the
whole event, which includes waiting for a Kamailio with 4 GB of shared memory to exit. It now does so directly after the signals.
The scenario needs 32 idle cores and was not run with this change, so it stays marked. There is no smaller test.

**`worker-outage`: open,** with no fix built. The answer to the challenge after a return from TCP to UDP is free for the phone, and the checker credits nothing for it.
Charging for it would leave a phone with an empty budget unreachable until its next round.

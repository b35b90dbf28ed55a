# When cluster time goes back

**Problem.** A cluster that starts with clocks 240 s ahead keeps that time. After a full restart had corrected it, running phones
received nothing for 240 s (A10): a receiver rejected every deadline up to the latest that it had forgotten. The same kind, from reading
the code: a proxy or gateway that survives the correction slews by 10%, which takes 20 hours for an error of two.

**Phones.** Clearing the limit when the clock steps back would let a withheld second copy be delivered again. But senders number their
messages, and a phone hears few of them. It keeps the highest forgotten number and deadline of each sender, and rejects only what is
below both. That is exact. Beyond 1,024 senders, the oldest one falls back to the common limit.

**Proxies and gateways.** A gateway has millions of senders, so it cannot do that. `ClusterClock` steps back once its sources' median has
been over 2 s behind for 20 s, which outlasts every message in flight. The node then fences itself as after a pause. A proxy takes a new
epoch, since it has dropped the replay floors of flows that seemed expired. A gateway resets its trunks, and lowers its limit to the
latest deadline that a message in flight can have.

What remains is a gateway that steps back although its proxies have kept their epochs: most of them must have frozen clocks and no
store for 20 s. A datagram that was withheld for that long can then reach the core again, as P5 allows after a gateway loses its trunks.

# 1661: A partner that lacks the record

**Problem.** A phone whose record had not been copied when its home was lost got no answer from the partner, because every downlink datagram needs the record's secret. To the phone that looks like an outage of its own network,
for which it waits 60 s before it even checks admission. In the audit's case `young-flows`, six such phones had a new flow after 70 to 80 s.

| Option | Verdict |
|---|---|
| An early admission check if the flow is young and a message waits | Built, and dropped: the search has spent the tokens that a check needs. The phone also cannot know the lag, which is hours after a cut |
| An unauthenticated notice | Anyone who has seen a flow ID could make its phone handshake |
| A stateless reset token in the grant, as in QUIC | Sent in the clear, it can be replayed once the record has arrived, and it adds a secret to the grant |
| **A resync under a key that derives from the renewal key** | Chosen. The partner derives that key from the flow ID and its guests' keys, and the phone has had it since 0.1.0 |

The notice is an ordinary resync with another secret. So it has the proxy's epoch and counter (P3), echoes one probe, and counts once. It follows only a read that two complete replicas have answered with "absent", only for a discovery, and only for another
cell's flow. A home that has lost its own records stays silent as before, because there the notice would start a storm of handshakes. One read gives one reply, of under twice the smallest datagram.

The phone treats it like any answer of the partner: it asks its home once more, and then handshakes with the proxy that answered. That needs one token, where a race between regions needs four and starts with the dead home.
It also leaves the phone in the cell where gateways look for it.

**A second gap** showed in `regions/kill-with-churn`, whose only replaced flow was 35 ms old at the loss. The partner's addresses came with the first plan, a round trip after the grant, and the uncopied flows are exactly the youngest.
The extended grant now lists two of them. A phone waits 2 s before it uses those, so that a slow first read in a cold start moves nobody.

| | Before | After |
|---|---|---|
| `young-flows`, keepalive interval 3 s: from the loss to each new flow | 69.8 to 79.6 s | 2.8 to 6.1 s |
| Unit test, interval 30 s, 200 ms round trip, 71 phases: a message's acknowledgement | Never; a handshake after 60 to 125 s | Under 5 s |
| The same, until an idle phone has a route | | Under 35 s |

The audit no longer exempts such phones' requests, and `sigedge-load` allows their handshake one interval plus 20 s instead of three intervals plus 75 s.

**Cost.** While a new partner is being filled, a home's pause of two seconds makes its senders handshake, where they used to wait.

**Checked.** With 100 new flows a second in the lost region, all 14 uncopied phones met the new bound. The simulator's profile `cells` sent 534 notices in 2,000 seeds. Its check of I7 failed on one that answered an altered datagram, which a proxy without the record
cannot recognise. It now counts notices against all datagrams from an address, and bounds their size.

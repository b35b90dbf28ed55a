# NATs that expire before the keepalive

**Problem.** Behind a NAT with a 20 s timeout, an idle phone is unreachable for a third of the time, although each keepalive
tells it `address_changed`. The same flag follows outages, handovers and NAT restarts, which hit many phones at once and must
not speed up the fleet.

**Rule.** An expiry counts only if it ends an idle time with no timeout, wake or known network change. Two within 8 intervals
shorten the interval to two thirds of that idle time; the cluster sets the floor. After 16 quiet intervals it rises by a quarter,
and each rise that fails doubles the wait. In simulated time, a phone behind a 20 s NAT loses its mapping twice while it
adapts, and at most 10 times in 6 hours; without adaptation it loses it in each of about 730 intervals.

The floor travels in a frame, because version 1 rejects a longer grant. The first design sent it with the reply to a
PATH_RESPONSE, where one lost datagram, or a gateway outage at that moment, would have lost it for good. The phone now asks until it has it.

**Limit.** A NAT that gives the phone the same port again, or expires only its filter for one proxy, produces no signal.

## The unexplained violations of P2

`short-nat-timeout.toml` had two violations, 25 s after a crash. Reading the code gave a dozen candidates, and packet loss
was the wrong lead: two events against none is no evidence. The checker's per-message records, from a run of the new code on 32
cores, showed 7 violations on 4 phones. Each message was filtered on both live routes until the phone's next periodic keepalive.

The timing and the rate (2,500 phones x 1.3 s x 0.001 rebindings/s = 3.3) fit one cause. The NAT rebinds while the phone sends
only retransmitted keepalives to the dead proxy. The phone has then sent, which should repair its routes, but a dead proxy
cannot challenge the new address. The two cases in 0.1.0 were not traced, so this cause is not shown for them.

The first fix followed every unanswered probe with a keepalive to a live route. That one packet made congestion sustain itself:
`CongestionTest`, at half load, was still dropping packets after 118 s instead of 38 s. The keepalive now follows only if another
proxy has reported the route as dead or removed it from the list, and recovery takes 28 to 37 s, against 28 to 38 s in 0.1.0.

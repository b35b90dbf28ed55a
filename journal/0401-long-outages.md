# The end of an outage of over a minute

**Problem.** After 60 s of silence, a phone checks on TCP whether its record is lost. The checks that are pending when an outage ends arrive together,
and the loss that they cause sends more phones to check. A link at 85% had not recovered 90 s after an outage of 75 s (0302).

Each row is one or two runs of `network-outage.toml` with a longer outage. Cells have the last second after its end with a lost message, and the new handshakes.

| Variant | 75 s | 150 s |
|---|---|---|
| A plain keepalive follows the admission, before any discovery | No recovery; 710 | |
| And proxies keep idle flows while all phones are silent | 42; 94 | |
| And one connection per check instead of two, the next 1 to 9 attempts later | 9, 13; 5, 0 | 46; 45 |
| The next 1 to 2 attempts later, then 1 to 3, and so on | 59; 163 | 46; 71 |
| **That, and a check waits three round trips instead of 3 s** | 4, 7; 1, 1 | 46, 50; 47, 65 |

The third row failed about 1 in 20,000 simulator seeds: a phone whose record was lost tried two dead addresses, and needed over 4 minutes. Gaps of 1 to 5,
1 to 7 and so on failed as often. So checks must be frequent, and each must be cheap. A short timeout does that, because the cost was TCP's own
retransmitted SYNs. Every fourth check waits the full 3 s, in case the round trip has grown.

**Open.** After 150 s, the link needs about 50 s. By then an idle phone's search makes mostly discoveries and third routes, and each costs a store read
over the same link. A reply of "unknown flow", authenticated with the renewal key as in QUIC's stateless reset, would let phones search and check far less
often. It needs a new datagram format, and is not built.

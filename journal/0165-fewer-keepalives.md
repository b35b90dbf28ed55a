# Fewer keepalive packets

**Problem.** Keepalives are 8 of every 9 messages. At 80 to 100% of the interval on two routes, they cost 4.44 packets per phone
in 30 s. The figures below are calculated, not measured.

| Option | Packets | Cost |
|---|---|---|
| **98% of the interval, with a random phase** | 4.08 | Chosen. A silent failure is noticed after 14.7 s on average instead of 13.6 s; the maximum is lower. |
| 100% | 4.00 | Any lateness expires a mapping whose timeout is the common 30 s. |
| A reply on one route in turn, and an empty datagram on the other | 3.06 | Breaks P2; see below. |
| Messages count as keepalives | at least 3.6 | Only if messages were spread evenly. They cluster in calls and on busy phones. |

An empty datagram is not retransmitted. When one is lost, that route's mapping expires on every NAT with a timeout below two
intervals, which is 28% of the scenarios' 35 to 120 s. At 1% loss, about 1 phone in 1,000 would have only one working route without
knowing it. If that proxy then crashes, the other can neither call nor alert the phone for up to 24 s. Saving a quarter of the packets is not
worth a promise, so it was not built.

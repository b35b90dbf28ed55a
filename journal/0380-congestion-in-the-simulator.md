# Congestion in the simulator

**Problem.** Release 0.2.0 passed all but 5 of 100,000 seeds, and collapsed under `sigedge-load` on a saturated link (0240). The
simulator had at most four phones, and links and workers of unlimited capacity, so no seed could show load that feeds itself. The
scenarios that do show it need minutes each, and some need 32 cores.

## Scaling down

At production rates, 450 phones give each of three proxies about 11 datagrams a second. We considered three ways to make that saturate.

| Model | Verdict |
|---|---|
| A queue with a fixed service time | Rejected on paper. At 85% utilization the service time is 40 to 80 ms, so a healthy worker would always exceed its queue delay thresholds. |
| Each phone stands for 1,000, as background load | Rejected on paper. The feedback comes from the phones' reactions, which a weight multiplies into bursts that no real fleet has. |
| **A token bucket with a burst of 40 packets** | Built. The burst absorbs the variation of small numbers, and only an excess rate queues or drops. |

No limit is a constant. A seed measures its busiest link or worker for at least one keepalive interval, and sets all limits so that this
one is at 85%. A protocol that sends less therefore gets a smaller limit, and the test stays as hard.

TCP is modelled only by its cost: a SYN and its answer, an ACK for each segment, and retransmissions with backoff when the link drops one.
Handshakes use no capacity, but any that is not a renewal is a violation.

## Checks

- **P8's bound** is checked over every window of whole intervals that ends at a datagram. The allowance for real changes comes from the
  injected faults and the NAT, never from what the phone believes. Two of the faults in 0382 were refills for changes that were not real.
- **P2's repair times** were checked only by failing a second proxy at the deadline, and hoping that a message then hit a late phone. The
  checker now counts every phone's routes at the deadline, from the proxies' flow tables and the NAT.
- A downlink message used to be exempt for a whole repair time if the standby was off. It is now exempt only while its own phone has no route.

## Release 0.2.0 under these checks

Seeds 1 to 600 of each profile, at the commit that added them, before any change to the client or the proxy. A seed ends at its first
violation, so the last column is a second run without P8's bound. That commit allowed 10 datagrams for every change.

| Profile | Failing seeds | Without P8's bound |
|---|---|---|
| access | 600, all by P8's bound | 0 |
| repair | 226: 222 by P8's bound, and 4 late repairs | 12: 5 late repairs, and 7 phones that were not ready after 20 s |
| congestion | 598 | 596: 415 late or lost messages, 79 handshakes, 63 lasting rates of control datagrams, 14 late repairs, and 25 phones that were not ready |

The first 100 failing congestion seeds of the second run were spread evenly over the two bottlenecks and the two causes.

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

Handshakes use no capacity, but any that is not a renewal is a violation.

## Checks

- **P8's bound** is checked over every window of whole intervals that ends at a datagram. The allowance for a real change comes from what each
  proxy announces, never from what the phone believes. At first every fault of any node gave every phone an allowance, which was both too wide
  and, when one partition changed several lists, too narrow.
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

## Where the model was wrong

The new client first failed 43 of 60 congestion seeds. Part of that was the simulator.

| Mistake | Effect | Now |
|---|---|---|
| Each TCP segment was retransmitted by itself | TCP made over half of the packets on a saturated link | One retransmission per connection and timeout; the phone gives up after 3 s |
| Frames from trunks always came first | Sends overdrew the worker, whose sockets then waited for 6 to 8 s | They take turns with the sockets, in a bounded queue |
| The gateway's retransmission budget, a burst of 32,768 | It never applied to 450 phones | Scaled by 1/1,000, through an option of `GatewayWorker` |
| Surges of up to 20 s, of requests that SIP answers and repeats | 12 of 12 link seeds with ten times the messages missed the 15 s | See below |

A core repeats a request for 32 s, and each copy draws a response, so such a surge offers load long after it ends. That is demand, not feedback. The
goal of 15 s was set for the scenarios' 5 s surge of single messages. Half of the seeds now have exactly that, and the other half
have transactions and 32 s more. Both then passed on links.

## What was real

**Workers with ten times the messages did not recover at all.** Links did, and the difference was the queue: a standing delay near the phones' timeout makes every
message cost two or more copies. These are failing seeds of 18, by the delay of a full message socket and of a full trunk queue:

| Socket, trunk | Default budget | Scaled budget |
|---|---|---|
| 1.5 s, 1.5 s | 17 | 13 |
| 0.5 s, 0.5 s | 11 | 3 |
| 0.1 s, 1.5 s | 9 | 0 |
| 0.1 s, 0.1 s | 0 | |

The first proposal, from `sigedge-load`'s runs, was a bound of 0.5 s. `QueueDelayLimiter` has 0.1 s. The first row's scaled run still had surges of up to 20 s.

**With a tenth of the phones on TCP, the 15 s are missed,** after a surge on limited links with ten times the messages and 30 s keepalives. The link drops packets for about
20 s, while stalled streams reconnect and validate. None of these closed the gap, so those seeds get 30 s:

| Variant | Failing seeds of 70 | Dropped packets per seed |
|---|---|---|
| Unchanged | 69 | 8,324 |
| A move to TCP needs a budget of 6, or of 7 | 66, 63 | 7,858, 7,747 |
| No phone with a pending message tries TCP | 64 | 7,258 |
| Streams stall for 10 s instead of 3 s | 67 | 9,872 |
| The gateway's default budget | 70 | 12,558 |

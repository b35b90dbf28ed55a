# Undeliverable messages filled the congestion window

**Problem.** In 2 of 12 zone partitions of the network audit, the busiest phone's new calls rang after up to 16 s, or went unanswered, half a minute after the cut. Its routes worked.
It sent 3 to 7 fragments in 2 s instead of 30.

**Cause.** Its responses to calls of the cut-off core node are never acknowledged, and each 200 is repeated. They keep the sender's state alive, and count as in flight for up to 4 s at a time.
One late acknowledgement shrinks the [window](1043-congestion-window.md) to 8 fragments. They filled it, and it grows only by acknowledgements.

| Option | Verdict |
|---|---|
| Grow the window at a timeout | The lost part of a burst times out together, and would overflow the queue again |
| Count a retransmission for one round trip only | Five such messages a second still fill 8 fragments |
| 8 more fragments for first transmissions | One of the 18 bursts took 8.7 s instead of 6.1 |
| **The same, only while a message has timed out** | Chosen. All 18 bursts take exactly as long as before |

Only the last two were built. The new messages' acknowledgements let the window grow again. In `congestion_window_test.cc`, 19 of 40 messages took 1 to 2.9 s, and now none takes 1 s.

**A regression.** A new message took the reserve ahead of older unsent ones, so a backlog reached a slow core out of order. A slow test found that, and the oldest unsent message now gets it.

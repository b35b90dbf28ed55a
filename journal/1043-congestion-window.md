# A congestion window for each peer

**Problem.** 400 requests for one phone overflowed its link's queue at once. Each acknowledgement then released eight retransmissions, which overflowed it again, and after 4 s the timeout was 4 s.

| Option | Verdict |
|---|---|
| TCP's initial window and slow start | A PBX at 500 messages/s and 300 ms would wait for over a second whenever it starts from idle, because a sender keeps no state for an idle peer |
| Halving at a loss | Random loss of 5% allows about five messages in flight, and a proxy's crash looks like congestion |
| **512 fragments at first; while acknowledgements show 80 ms of queue, what they acknowledge in a round trip and 40 ms** | Chosen |

The first flight still overflows the queue, but only once. A message that has waited gets no second copy, which would halve the link's rate. Waiting messages leave by priority and deadline,
so an INVITE passes a backlog of NOTIFYs.

`congestion_window_test.cc` sends 560 kB at once over 1 Mbit/s with a queue of 100 packets, which takes 5.1 s. It has 18 cases, with 50 to 800 messages and round trips of 20 to 300 ms, in virtual time.

| | Cases with expired messages | The last acknowledgement |
|---|---|---|
| 0.4.0 | 6, with 5 to 40 each | 8.6 s or later |
| Window | 0 | 5.5 to 6.8 s |

**What failed.** A lasting rise of the round trip looks like a queue. The first version accepted a new base only at the minimum window, but bunched acknowledgements kept the window between 40 and 400,
and a PBX stayed 3.4 s behind. Now a delay that lasts 500 ms becomes the base.

## One PBX at 4,000 messages/s

The window was not the cause there. The proxy's limit of 5,000 datagrams/s dropped fragments and acknowledgements alike, without a word. New requests now leave a part of the burst to the rest, and are refused. That
part depends on the message number, so that a message's fragments get one result.

That uncovered a second limit: the downlink stopped for 3 s. The phone's duplicate table has 100,000 entries, but applied one identity's share to its only peer, which left 34,375 for 10 s.

In `pbx-steps.toml`, the delay is now under 8 ms at p99 in every second of the last two steps, instead of 3.9 s. Of 4,000 messages/s each way, all reach the phone, 800 to 1,000 reach the core, and the rest are refused within 53 ms.

# 1201: A slow link is not a dead peer

**Problem** ([1002](1002-routes-on-machines.md)). A link that queued for 2.5 s closed a proxy's trunks. The proxy was reported lost, all its phones needed new routes, and the trunks could not return: connecting timed out after 1 s.

## Silence

| Signal | Verdict |
|---|---|
| A longer fixed timeout | Delays every silent failure |
| Any message, not only a status | Needed, but a full queue also drops, and TCP then delivers nothing for one or two round trips |
| The age of the send queue | It grows for ever towards a dead peer |
| Any data segment | A peer that hears nothing keeps retransmitting, so a one-way cut would last for over 20 s |
| **The smoothed round trip, and segments that arrive out of order** | Chosen. Both stop changing when the peer does, so a failure on a healthy link is still found after 2.5 s |

The first version subtracted TCP's shortest round trip. A connection that opens through the queue has no short one, so at most 50 ms are subtracted.

## Connecting

A timeout that doubles would delay the return after a partition, because the kernel's SYNs back off too. One attempt of 30 s now runs beside the short ones.

## Less load

A trunk that is 250 ms late has a backlog, as one with 1 MiB in its queue had: no second copies, and no retransmission behind its original. That rule had never matched an uplink fragment, whose extensions differ between
transmissions. It now compares the frame, and counts bytes as queued until they have crossed the link.

The socket keeps only 32 KiB unsent, and frames expire after 2 s in the queue before it. Their deadline of 10 s would be too late: a queue of that length delivers only what is about to expire.
Expiry is blind to identities, so a heavy user's share shrinks to one large message while frames wait.

Not built: a cap on the bytes in flight. The link's queue is shared with keepalives, which do not yield, so only messages would lose.

## Results

| Test | Before | After |
|---|---|---|
| `test_trunks.py`: 30 s at 1.2 times a link's rate with a queue of 3 s, then the gateway restarts | Fails | The trunk stays, and returns through the queue |
| `routes/small/deep-queues` with queues of 3 s, one run each: trunks closed for silence | 14 | 0 |
| Messages lost; duplicated | 0; 10 | 0; 2 |
| Slowest message | 3.6 s | 8.0 s |
| Late second routes | 311 | 459 |

Both runs fail P2. The slowest message got slower, probably because it now waits in a trunk that stays open; that was not traced. These runs precede the eviction of routes by a saturated proxy.

With that, other later changes and two workers a node, three runs lost 3 to 8 of 13,000 messages, and an invalid one 27. No trunk closed in the two whose logs were kept. A comparison without the rule of 250 ms was invalid for lack of CPUs, so its own effect is unmeasured.
Reading the ranking for those losses found two gaps. Among congested trunks, the only copy could take the slowest. And a trunk that had missed a ping, as one with a growing queue does, escaped the rules for a backlog. Both now rank last.

# A gateway worker above its capacity

## Problem

Near saturation, a worker collapsed instead of falling behind. With 8 trunks and 14 core connections at 100,000 messages/s, 23% of
the messages were never delivered, and each was retransmitted five times. We found three causes in the gateway.

**The core outweighed the trunks.** An iteration reads up to 128 KiB from each socket, so shares followed the number of connections.
The worker kept admitting downlink messages while their acknowledgements waited behind uplink messages in the proxies' queues. Both
directions then timed out. Pending messages grew the heap, and the kernel's allocation of new pages took 29% of the worker's time.

**A heartbeat waits in the same queue,** and a proxy closes a trunk after 3 s without an answer. Copies then go to another worker,
which does not know that they were delivered. With two overloaded workers, the checker found 15,695 and 22,154 messages delivered
twice. We infer that cause from the code; we did not keep those runs' logs.

**A full queue to the core lost messages.** The duplicate table already had such a message, so it suppressed every retransmission.

## Options

| Option | Verdict |
|---|---|
| Stop reading the core while a trunk's send queue is long, or many messages are pending | Rejected: one paused proxy, or unreachable phones, would delay every phone's downlink |
| Strict priority for trunks | Rejected: no phone could be called during an uplink burst |
| Drain the trunks into a queue in the gateway, and handle acknowledgements first | Not built: it adds a copy and memory growth, and reading duplicates can still take all the CPU |
| **While a trunk has a backlog, admit one request from the core per 8 trunk messages** | Chosen (`DownlinkThrottle`). Responses are not counted. The 8 is not tuned |

The worker also sends its status on a trunk that is active while its heartbeat is overdue, and forgets a message that the core's
queue refused. In `scenarios/benchmarks/gateway-queue-overflow.toml`, 174 of 767 messages were undelivered before, and none is now.

## In virtual time

`tests/unit/gateway/overload_test.cc` runs the real relay and senders with modelled CPU times and queues. Here it offered twice the
capacity for 3 s, and then a quarter. With no waste, the backlog would last another 4 s.

| Traffic | Goodput in each second of overload, of capacity | Retransmissions | Sends that timed out | Normal again after |
|---|---|---|---|---|
| Downlink | 1.01, 1.00, 1.00 | 0 | 0 | 4 s |
| Both, without the throttle | 0.98, 1.08, 1.08 | 900,000 | 53,917 | 10 s |
| Both | 0.98, 0.84, 0.77 | 295,000 | 0 | 6 s |
| Uplink | 0.90, 0.77, 0.64 | 1,290,000 | 0 | 8 s |

Goodput exceeds 1 where acknowledgements are left unread.

## On a 32-core VM

The `gateway-overload` and `gateway-2-overload` groups of `bench/cluster/measure_cluster.py` multiply the rate by 8 for 2 s. Every
run passed the checker, with no message lost or duplicated.

| Workers | Commit | Offered/s | Longest delay, s | Spurious retransmissions |
|---|---|---|---|---|
| 1 | `e79221a` | 320,000 | 4.3 | 466,561 of 1.04 million messages |
| 2 | `93dfc39` | 600,000 | 2.4, 3.3, 2.6 | 0, 157,685 and 62,592 of 1.95 million |

In the first, p99 was back at 3 ms from 5 s after the surge.

## What remains

- Under a lasting uplink overload, goodput falls as phones retransmit messages that are still in a proxy's queue. The gateway must
  read a copy to recognize it, so only the proxy or the phone can avoid that cost.
- A trunk that closed for any other reason also moved its messages in flight to a sibling worker, which broke I8. An endpoint now has
  one fixed worker in each gateway. Without that worker's trunk, a proxy uses another gateway, which can still repeat a message, or
  else drops the fragment, and the phone tries its standby (entry 0028).
- A core on UDP cannot be throttled.

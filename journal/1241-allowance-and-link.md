# 1241: A gateway's burst allowance, and its link

All runs have one worker with 10% of a core and 800 bytes a message, and are single runs on a machine whose speed varied by a third within a minute.

## The allowance

**Problem** ([1040](1040-one-admission-level.md)). At 85% load, a tenfold surge of 2 s caused refusals for 4 s more, and some took 12 s. A worker admitted 3.6 s of work, and what its sockets held besides. It could drain only 15% of that a second, so it refused
everything meanwhile. Yet the same worker refused after a stall of 1 s, because the allowance fell faster than that backlog.

| Option | Verdict |
|---|---|
| An allowance of 1.5 s | A burst of 500,000 messages is 2 s of work for four workers |
| Count the unread bytes | Most of them are in the senders' queues |
| Serve new requests first once the allowance is exceeded | The older ones are then refused seconds late |
| **3.6 s times the idle part of the capacity, and at least 1.2 s, which falls slowly** | Chosen. A busy worker lost those bursts before too, only later |

A load under 15% counts as none: at 5%, the shorter allowance refused 3% of a burst of 3 s of work. The idle part is not CPU time, which says nothing under a quota or on a shared host. It is the recent rate times the measured time per request.

| 2,800 messages/s, tenfold for 2 s | Before | Now |
|---|---|---|
| Forwarded in the surge's two seconds | 706; 584 | 997; 3,333 |
| Refusal p99 in them, with the round trip | 12,000; 983 ms | 768; 304 ms |
| The last refusal after its end | In the fourth second, and again in the seventh and eighth | In the first second |

**The first second still forwards under half.** Reading a request costs a quarter of serving it, and an uplink one comes twice, so admitting 1.2 s of work takes most of that second. Serving one request for every 8 or 6 that are read,
instead of 16, gave 55 and 62% against 55% in the virtual-time test, but more than doubled the delay of refusals.

## What the core is told

A refusal stated 1.43 times the mean fraction, so a third of what the core sent was refused. It now states 1.1 times. In the virtual-time test, with a refusal at 0.28 of a request, the goodput of a pure downlink overload rose from 85 to 88% to 93 to 96%.
On real processes at five times the capacity, with both builds on one CPU, it rose by 5%, and the uplink's share of an equal mix rose by 3 to 5 points.

A core that ignores the limit remains beyond help. A worker refuses about 3.5 times as many requests as it forwards, and the profile of a refusal is flat.

## The link

On real machines a gateway had megabytes unsent for each proxy, and kept admitting. The least delay of its trunks now enters the controller. That loop is slow, because the measurement and the new level both pass the queue.

| Design, in a virtual-time model with both lags | Goodput at 1.2, 2 and 3 times the link's capacity; the longest delay at 3 |
|---|---|
| Halving every 180 ms | 102, 100, 106%; 2.4 s |
| **Halving every 90 ms** | 101, 92, 92%; 1.8 s |
| That, with fractions that grow 4 or 12 times more slowly | 88, 82, 92%; 4.0 s, and 88, 84, 20%; 6.1 s |

At ten times, no variant kept the delay under 4 s.

**A wrong guess: that a link with a queue is overloaded.** Behind a queue, trunks and TCP make larger segments, so a limit on packets stops binding. With 4,000 messages/s on a link of 900 packets/s and a queue of 3 s:

| Admission | Undelivered, of 152,000 |
|---|---|
| Without the link | 0, with delays of up to 5.4 s for 10 s |
| With an allowance of 1.2 s | 9,461 |
| **With 3.6 s that fall by 0.125 s a second** | 1 |

At 300 packets/s it did not prevent a collapse: 43,000 messages were undelivered with it, and 30,000 without, where most others took over 8 s and the phones broke P8. The core's connections queue on that link too, in buffers that no gateway sees. No limit on bytes was tested on real processes.

## On the final code

`bench/gateway_overload.py`, as in 1040, delivered 2,932, 2,959, 2,575 and 2,669 messages/s at 1.2, 2, 3 and 10 times the capacity, which is at least 87% of the best. The uplink had 53 to 58%, and refusals took 302 to 309 ms at p99, with the round trip.

`congestion/small/gateway-burst` still refused 7 and 21% of its burst in two runs. The allowance falls by 1 s per second, and fell by 0.75 before; the old rate fails a test of the proxies, which share the controller. While it only reads, the worker also
overestimates a request's time, by about 40% in one run. The earlier code was not run beside it. `gateway-surge` passed once and failed once, when the worker was overloaded before the surge began.

## Not changed

**Calls.** In the virtual-time model, with 12 messages that follow each INVITE within 5 s, the admitted rate swings between 0.3 and 1.3 times the capacity. A fraction that grows 20 times more slowly damps that to 0.8 to 1.2, and raises the utilization from about 90 to 96%.
But calls would then be refused for 11 s after any other overload.

**Peak goodput.** With both builds at once on one CPU, each with 30% of it and offered 20,000 messages/s, 0.4.0 delivered 15,800 a second and this code 12,300. A third of 0.4.0's were uplink, against half, and its proxies' queues dropped many second copies. Those copies and the refusals explain about
a third of the gap. The rest is spread: 0.85 µs a message in the queue, 0.5 in the identities' shares, and 0.45 in copies, of 24.

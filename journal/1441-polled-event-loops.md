# 1441: One thread that polls

**Problem.** With [softirq time charged](1440-charging-softirq-time.md) and 8 workers a node, the production mix took 1.38 cores for 500,000 phones, and Kamailio 1.16. A proxy's workers woke 10,000 times a second, although
[`LoopGroup`](1202-sharing-threads.md) should have put them on one thread. A sleep and its wake-up cost 10 to 15 µs, and `finish_task_switch` was the top symbol of every thread.

Two rules undid the packing. A thread gave away all its loops if two successive batches left work, which any of eight keepalive sockets could cause, or if it was preempted for 16 ms. And the loops on one thread still spoke through the kernel:
an `eventfd` write and read for each hand-over, and a `timerfd` for each of their timers.

## Each change

These are single runs of `bench/peers/run --short` on a busy Xeon VM, whose speed varies by a tenth. The first two had 10 CPUs, and the others 12.

| Change, each added to the previous | Proxy: workers and trunks; their wake-ups/s | Gateway | Edge |
|---|---|---|---|
| None | 0.49; 11,600 | 0.25 | 1.38 |
| Polled loops, 1 ms batches, and a backlog must last 4 ms | 0.45; 7,300 | 0.21 | 1.30 |
| The same on 12 CPUs | 0.39; 3,600 | 0.15 | 1.11 |
| A late thread gives away half of its loops; up to 60% are packed, not 50% | 0.31; 1,700 | 0.135 | 0.95 |

A **polled** loop's thread promises to look at its tasks and timers before it blocks, so neither needs a descriptor while batches follow each other. That also serves a single worker, a listener and a store.

## The delay

**Batches of 1 ms broke the goal of 4 ms:** p99 was 5.4 ms on an idle machine. Even the old intervals gave 3.7 ms, against 1.6 with [one worker](1003-cost-of-three-routes.md), so the intervals were not the main cause.

| Cause | Change |
|---|---|
| A trunk's write timer expires in the first batch after its deadline, so 1.4 ms became 2.1 | The timer allows for one batch, and is omitted if the batches alone nearly keep the interval |
| Each of a gateway's five trunk threads multiplied its own connections by five, so three counted as five | They add their counts |
| A message waited for the keepalives of all workers before its trunk was written | Input passes through all loops before any timer runs |
| Eight ticks, or several keepalive reads, can fall into one batch | Timers yield to input after one interval, and the loops take turns |

The first and third together took the median from 2.9 to 1.8 ms, and the p99 from 5.1 to 3.8, on loopback. Going from 1 to 0.7 ms then cost 0.035 cores for 0.3 ms of the median. The default is 0.8.

## Small things, and what was left

| Candidate | In the worker's profile, in cores | Result |
|---|---|---|
| The keepalive delay meter's cache miss | 0.010 | Prefetched: 0.002 |
| Freeing a sent packet locks the wait queue of its socket, which epoll watched | 0.013, in softirq | Datagrams leave through the keepalive socket, which is polled. Not measured by itself |
| AES-GCM's key set-up for AVX-512 | 0.012 | The AVX2 code takes 120 ns instead of 175 for a keepalive, but 340 instead of 240 for a fragment. Choosing by size would save 0.004. Left |
| Huge pages for flows | | 1.5 million flows cost no more than 60,000, because lookups are prefetched. Left |
| Ranking proxies and gateways for each reply | 0.012 with three proxies | Left |
| Ticks, pings and statuses with 24 proxies and 9 gateways, at 288 trunks a proxy | 0.025 for the whole idle process; no symbol of ours over 0.002 | Left |
| Segmentation offload | | Each keepalive has its own phone. Only a large message's fragments gain, and [that switch exists](0020-segmentation-offload.md) |

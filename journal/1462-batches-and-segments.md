# 1462: Batches and segments at the deployment's load

**Problem.** At 5,500 messages/s from 24 proxies, a message cost a gateway 98 to 117 µs, against a goal of 40. The [savings of a saturated worker](1460-cost-of-a-message.md) changed nothing there: 76 µs before and after.
The profile has the same functions at three to four times their cost, so what a thread pays for is cold caches after each sleep. Sends take 24%, receives 6%. Pings, heartbeats, ticks and placement together take under 5%, so they stayed.

## The batch interval

The trunks' threads read four times in a write interval of 6 ms, and workers on another thread every millisecond. Single runs on a shared Xeon VM:

| Batch of all the gateway's loops | µs a message | Median added delay |
|---|---|---|
| 1 to 1.5 ms | 76 to 100 | 4.0 to 4.9 ms |
| **Half of the write interval** | 58 to 67 | 4.5 to 5.1 ms |
| All of it | 55 | 7.9 ms |

A cluster with under 3,000 frames a second has no write interval, and is unaffected.

## Acknowledgements wait, but only the phones'

Half of a trunk's frames are acknowledgements, which no user waits for. Letting them wait 4 ms for another message cut the trunks' segments from 3.86 to 2.99 a message with three proxies, and from 3.23 to 2.94 with 24. No gain in CPU time was measurable.

**That was wrong for a gateway's own.** Until one has left, the gateway's failure makes the phone repeat a request that the core has, and a call scenario executed one twice. With 2,000 uplink messages/s and 14 kills of one of two gateways, each duplicate is 0.07 ms of that window:

| | Duplicates in each run |
|---|---|
| Batches of 0.3 ms | 9; 11 |
| Batches of 0.8 ms, and all acknowledgements wait | 39 |
| Only the phones' wait | 21; 15 |
| **Also, the core's ACK is first polled after 0.2 ms, not 0.5** | 13; 15 |

The window cannot be less than a batch and the core's round trip, so it is about 3 ms at the deployment's batch interval. By these rates, `calls/small/zone-loss` still executes a request twice in about 1% of its runs.
A proxy's failure is harmless to a phone's acknowledgement, which takes two proxies. The segments with only those waiting were not counted, and the comparison with 0.4.0 precedes this fix.

## Not built

| Option | Reason |
|---|---|
| Consecutive requests share a connection to the core | It would save up to two thirds of the benchmark's writes. But responses have their own connection, an INVITE's CANCEL needs its connection, and REGISTERs need the core's parallelism. Few real requests remain |
| No [second segment](0061-confirming-delivery-on-tcp.md) for a request that is answered at once | About 2.5% of the production mix's gateway, and 40 ms whenever the answer is late |

## What stands in the way of 40 µs

A message still takes 5.3 segments, 2.4 of them to and from the core, and the kernel over 40% of the time. Doubling the batch again saved only 3 µs. On separate machines, with 12 million phones, a message took 92 µs.

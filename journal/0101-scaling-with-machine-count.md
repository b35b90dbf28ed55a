# Scaling with the machine count

## Question

Do takeover delay and each node's CPU, memory and connections stay flat as the machine count grows? One 32-core machine
cannot hold 1,000 proxies under load, and several costs grow as a product: trunks (proxies x gateways), store connections
(proxies x stores) and etcd's watch events (proxies x proxies). The test runs the same load per machine at two sizes, a
factor of 10 apart, and loses a zone in both.

## Calibration

The machines are AMD EPYC VMs whose packets cross user-space tunnels at MTU 1500. That costs about 35 us of the machine's CPU
per packet, and some VMs lost 2 of their 6 cores to other guests. All runs use OpenSSL 3.5, and each was made once.

We had planned 4 cores and 30 s keepalives. On 15 such machines, those with proxies were at 99 to 100% CPU with under half of
the phones connected. Both sizes therefore use 6 cores for 17 proxies, and **60 s keepalives**, twice the default.

## First attempt: flat until a zone was lost

Commit 64c6969. Half of the proxies' machines also had a store. Costs are means per process in the 20 s before the fault.

| | 15 machines | 123 machines |
|---|---|---|
| Flows; proxies, stores, gateways | 1 million; 102, 3, 2 | 10 million; 1,020, 30, 20 |
| All nodes ready; all phones connected | 2 s; 218 s | 7 s; 323 s |
| Proxy: cores, MB, descriptors | 0.045, 34, 29 | 0.046, 39, 101 |
| Gateway | 0.33, 36, 129 | 0.34, 79, 1,119 |
| Store | 0.20, 118, 240 | 0.22, 169, 2,131 |
| etcd member | 0.13, 73, 139 | 0.62, 246, 1,103 |
| Zone takeover p99.9, uplink / downlink | 198 / 509 ms | 872 / 545 ms |
| Undelivered | 0 of 713,105 | **522,696 of 4,489,244** |

The takeover itself met its goal. The large cluster then went into congestion collapse and did not recover in the 80 s until
the generator fell behind, which made the run invalid. Rates per second, by time since the zone was lost:

| | Before | 5 to 10 s | 15 to 20 s | 25 to 30 s | 40 to 55 s |
|---|---|---|---|---|---|
| Packets sent by the phones' machines | 550,000 | 1,278,000 | 1,342,000 | 1,950,000 | 3,851,000 |
| Packets sent by gateways | 163,000 | 193,000 | 414,000 | 543,000 | 736,000 |
| Gateway retransmissions | 0 | 1,900 | 4,800 | 20,000 | 96,000 |
| Packets lost between machines | 0 | 24,000 | 93,000 | 442,000 | 1,903,000 |

Our reading of these counters:

1. **A zone loss doubles the survivors' packet rate** for one keepalive interval, because two thirds of the phones open a new
   route. That was so at both sizes. With 30 stores, the reads were also less even and less batched. Two machines with a store
   and proxies reached 50,000 packets/s each way, against 21,000 in the small run, and loss began.
2. **The gateways spread the overload.** A message that timed out on all its routes started a presence search, and the second
   search asks every proxy. At 680 proxies, 15 searches a second reach a gateway's limit of 10,000 queries/s. The gateways' output
   rose by 220,000 packets/s, close to 20 times that limit, while retransmissions rose by 3,000. Each query also costs a reply
   and a TCP acknowledgement. No metric counts the queries, so this is inferred.
3. **Phones sustained it.** An unanswered keepalive is sent 4 times, and a phone with too few routes probes them again after 1 s.

The checker also reported 832 duplicates, 8,457 new handshakes, and P5 violations (1,719 acknowledged messages that it did not
see delivered, and 50,296 with no failure report). By then trunks were timing out, so that copies could reach two gateways, and the
generator's own links, which carry its receipts, were congested. They are analysed [below](#the-first-attempts-p5-reports-and-duplicates).

**Change.** A search after timeouts alone now has its own limit of 500 queries/s per gateway worker. A search after every
candidate has reported the endpoint absent keeps the old limit, so I9's usual case no longer competes with congestion. With
1,000 proxies and 1,000 timeouts a second, `endpoint_locator_test.cc` counts 337,600 queries in 10 s before and at most 6,000
after. The cost: during congestion, a phone that has moved away from proxies that still hold its flow may not be found in time.

**Not changed:** the phones' probes. They are what restores a standby within seconds, and slowing them needs its own study.

**Wrong guess.** We expected etcd's watch fan-out or the trunk heartbeats to fail first. With 340 leases expiring, the two
remaining etcd members used 1.4 cores each and every proxy had the new membership within 25 s. 1,020 idle trunks cost a
gateway 0.1 cores.

## Second attempt: passed

Commit 5efbf93, with the same load, faults and limits. Four things changed together: the search limit; less hedging of reads at a
busy store (entry 0053); stores on their own machines, which makes 18 and 153 machines; and a fifth core on the phones' machines.

Both sizes passed, with takeover p99.9 of 200 / 506 ms and 277 / 533 ms (uplink / downlink).
The large one delivered all 7,140,259 messages with no new handshake.
From 5 s after the zone's loss until its return, gateways retransmitted under 60 messages a second, and no packet loss showed in
the totals. Congestion never began, so **this run does not show that the search limit stops a collapse**; only the unit test shows
its effect. Recovery from a saturated network was not tested.

The zone's return was the heavier event: every returning route needs a resync, so proxies received 881,000 datagrams/s, against
560,000 after the loss. In that phase the large run's added delay reached 3.1 s, and the small run's 0.09 s. Every shard saw the
same peak, and gateways dropped 4,000 duplicate uplink fragments a second, which suggests a queue between one gateway and its
simulated core. Only one gateway had a rising packet rate, from 8,000 to 16,000 a second. Its VM was losing 1.2 of its 3 cores to
other guests, and the VM of its core up to 1 of 5. So the probable cause is those two machines, not the cluster size.

## Review of the scenario edits

Made separately from the edits, from their diffs and the runs' records. **No limit was loosened and no failure was hidden, but both
edits made the test easier.** `[expect]`, the seed, the flow count and the message rates never changed.

| Commit | Edit | Verdict |
|---|---|---|
| 68239b0 | Keepalives 30 to 60 s, NAT timeouts to match; outage 65 to 80 s | Halves the keepalive load and the rate of new routes. It preceded the first attempt and is disclosed. No run on many machines covers the default interval |
| 4e59f57 | Stores on 30 more machines; a third handshake thread in the generator | Removes the bottleneck of a test that had just failed. It is disclosed, but that pass does not supersede the failure. Reverted |

## The first attempt's P5 reports and duplicates

We checked each of the 40 shard records alone, and compared them with the nodes' logs. The shards gave up between 93 and 117 s.

| Report | Evidence | Cause |
|---|---|---|
| 50,296 with no failure report | Every shard's first example was sent in its last 12 s, and a gateway reports a failure after 10 s. An abandoned shard judged its messages in flight as lost | Checker; fixed in 9aee6a4 |
| 1,719 acknowledged, not delivered | Every example is uplink. 1,210 messages arrived after they had been judged lost at 12 s, the last after 26 s, although receivers reject a message after 10 s. In 34 shards, these late arrivals are at least as many as the reports, and usually close: 135 and 129, 122 and 110, 40 and 37 | Probably the generator |
| 832 duplicates | The first trunk reset in the logs is at 66.2 s, and the earliest example at 69.0 s. Proxies then reset at least 65 trunks a second | Probably the product, as P5 allows |

**Receipts.** A gateway acknowledges when its core's TCP has the request. That core forwards 39 of 40 requests to another shard,
over the same saturated network, and nothing monitored that hop. Late arrivals can account for 967 of the reports. Of the other 752,
289 are in three of the first five shards to stop, whose receipts had the least time to arrive, and 423 are in one other shard. The
records hold no single messages, so **a product fault is not excluded for those**, though we found no path to one in the gateway.
A run is now invalid, with the shard named, if that hop loses a request or delays it by over 2 s (`shard_link_test.cc`).

**Duplicates.** A proxy that resets a silent trunk sends the phone's next copy to another gateway, which has not seen the first. The
checker excuses that only for a declared fault, and stays that strict. It now names a duplicate's direction, which these records lack.

## Third attempt: the first layout again

**Question.** With congestion control (entry 0015) and a cheaper generator, does the first attempt's test pass: the same scenario file,
123 machines of the same sizes, and stores on the proxies' machines? If a machine saturates, does the overload stay local and end?
A smaller cluster cannot tell, because 15 machines passed even before.

**It passed,** at commit 0c9221d, in the only run. One phones' machine had silent links and was replaced before any phone connected.

| | First attempt | Third attempt |
|---|---|---|
| All phones connected | 323 s | 258 s |
| Undelivered; duplicates; new handshakes | 522,696; 832; 8,457 | 0 of 7,138,455; 0; 0 |
| Takeover p50, p99.9, maximum: uplink | 184, 872, 1,431 ms | 180, 371, 535 ms |
| Downlink | 256, 545, 797 ms | 17, 299, 975 ms |
| Packets/s from the phones' machines, 5 to 10 s after the loss | 1,278,000 | 1,002,000 |
| Packets/s into the busiest machine, then | 51,000 | 39,000 |
| Gateway retransmissions/s, then | 1,900 | 194 |
| Packets/s from gateways, 20 to 30 s after the loss | 534,000 | 153,000 |
| Packets/s lost between machines, then | 361,000 | under 1,000 |
| Generator: cores per shard before the loss; lag p99 | 0.61; 1,737 ms | 0.42; 2 ms |

**Half of the question stays open.** The surge after the loss is 22% smaller, so no machine reached the packet rate at which loss
began before. This shows that the collapse is avoided, with about a sixth to spare, and not that a cluster of this size recovers from
one. Many changes and other VMs separate the two runs, so we cannot give each change's share.

The zone's return again had the highest rate, 886,000 datagrams/s and 42,000 packets/s on one machine. Its largest added delay was
368 ms, which supports the reading that the second attempt's 3.1 s came from two slow machines. The generator counted 95,072 failed
handshakes, close to the third of the churn that chose a dead proxy, and 3,788 spurious retransmissions, one in 1,900 messages.

## Why not 1,000 machines

CPU time per proxy, gateway and store, and the takeover delay, barely moved over a factor of 10. What grows is linear in the number
of proxies, not of machines: connections, their memory, and etcd's load. The design's 3,000 proxies are only 3 times this run, or
about 2 cores per etcd member and 6,000 connections per store, which the store benchmark has held. So for 10 million flows, more
machines would lower each one's load and answer nothing new.

Whether a saturated cluster recovers is better studied on a small cluster with a limited network rate (entry 0015).
Keeping 17 proxies on each of 1,000 machines would exceed
both the design's proxy count and the limit of 192 stores.

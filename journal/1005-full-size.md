# 1005: Twelve million phones, twice

**Question for 87 machines.** [Three eighths](1004-links-that-queue.md) lost nothing. Does the whole deployment, whose links have 2.7 times the peers?

**Not yet.** The second run lost nothing through the crashes of a proxy and a gateway, and did not collapse at the zone's loss. But it lost 20,280 of 12.5 million messages after that; 0.4.0 lost 1.5 million.

## The first run: a collapse 6 s after the zone's loss

It was stopped at 170 s, so it has samples but no report. A proxy's link is one thread of its tunnel, which was at 100% while 3 to 4 CPUs were idle. It carries 110,000 to 160,000 packets/s, **in and out together**, and 60,000 to 90,000 with 3 to 4 CPUs stolen.

| A proxy's packets/s | Three zones | Two zones, as designed | As it ran |
|---|---|---|---|
| Keepalives | 51,000 | 51,000 | 51,000 |
| Their replies | 17,000 | 25,500 | **About 51,000** |
| Messages, trunks, handshakes | 18,000 | 25,000 | 25,000 |
| Routes that moved | | | **10,000 to 45,000** |

The first two columns are counted, not measured. So the design needs 102,000, and three things took it past the limit:

- A phone with two routes asked both, to [notice a cut sooner](1260-repair-and-search.md). It had a flag for capacity, which was true until a proxy saturated.
- The controller counted only incoming packets.
- The storm of handshakes had lowered nearly every share, and routes were still moving, at up to 95% of the estimates.

## The same on one machine

`limit_packet_rate` gained `shared`, one queue for both directions. `routes/shared-links` needs 95% of its capacity after the zone's loss. These are single runs, most with a third of the phones and rounds of 10 s.

| Change, each added to the previous | After the zone's loss |
|---|---|
| Count both directions; one reply a round unless a proxy has carried twice its load; a move costs four routes; no eviction for a queue that admissions caused | The slow proxies' queues grow to 8 s, and the others follow. **Their evictions arrived 4 s late,** because TCP crawls behind a growing queue |
| A gateway reports a proxy as lost while its pings are 1 s late | Collapses sooner |
| Delete the rule that a congested planner keeps all routes, dead ones too. Forget what a proxy once carried | Still collapses |
| While a proxy evicts, bound the unmeasured ones, and let a congested planner assume its own rate for all | 1 of 19,185 lost. With rounds of 30 s, it collapses in the second round |
| A proxy behind 1.3 s of queue does not answer the phones that it evicts; second routes go from 0.4 s if a zone is lost; admission fills 85% of a link that queues | **0 of 55,239 lost;** queues under 0.8 s; 15 messages took over 5 s |

Three of those changes were guesses from proxies' counters, and did not help. A temporary count of the phones' datagrams by purpose found the cause in one run: 1,400 first keepalives a second, to proxies that had never been saturated and so had no limit.

A slow start for every unmeasured proxy was rejected without a run: after two zones' loss, second routes need twice the usual packets at once.

**The cost:** `two-slow-links` limits each direction alone, so the sum overstates its load. At 52b303d4 it lost nothing, but 13,256 second routes were late instead of 10. That went with the fix for returning proxies below.

## The second run: where the time goes

`deployment-on-machines.toml` for 250 s, at 52b303d4. Proxies had 2.2 CPUs stolen on average in the steady state, against 0.5 in the run of three eighths. It is **invalid:** one generator with 5 CPUs stolen dropped 132,000 packets near the end, and 1,111 requests were
late between shards. Its losses were spread evenly over all 48 generators, so they are the product's.

| Phase | Time, or added delay | Limit | A proxy's 8 CPUs: computing; kernel; stolen; idle | Why the last were last |
|---|---|---|---|---|
| Connecting | 403 s; half of the phones by 144 s, 90% by 281 s. All generators ended within 2 s | 65 s of link capacity | 1.9; 2.1; 1.5; 2.5 | Full links refused handshakes, and the last phones waited out their retry times |
| Without a fault | Median 26 ms; p99 326 ms; p99.9 639 ms | 5 ms | 0.9; 2.1; 2.2; 2.8 | Queues at proxies with 3 to 5 CPUs stolen |
| A proxy crashes | None lost. Takeover: median 38 ms, p99.9 1,384 ms uplink and 610 downlink | 959 ms, the goal | 0.9; 2.1; 1.8; 3.0 | The remaining copy may pass a slow proxy |
| A gateway crashes | None lost | | 0.9; 2.2; 1.8; 3.0 | |
| A zone is lost | 5,964 lost. Takeover: median 103 ms, p99.9 2,785 ms uplink and 999 downlink | | 0.8; 1.7; 1.3; 4.2, with the dead ones | 1.1 million phones were left with one route. Four proxies queued for 1 to 8 s |
| It returns | 14,316 lost. After 60 s, 14% of the phones had three routes | 2 intervals | 1.0; 2.0; 1.6; 3.2 | The two defects below |

No phone handshook again, and the fleet's packet rate never rose. 1,490 messages were duplicated, 755 of them without a gateway's failure.

- **Phones could not be found.** 1% of the downlink timed out while the queues were short. An evicted route gets no CLOSE, so its proxy still claims the flow, and a search for the phone counts as speculative: 21 a second for each gateway worker.
  That cause is inferred from the code and the rate. A unit test of it delivered 540 of 2,000 calls in time. A search now has the full limit if every candidate reports an overdue flow, and the test delivers all.
- **The returning proxies stayed empty,** at 3,000 routes a second each, because they were unmeasured while others evicted. One that has just joined now has no such limit.

Neither fix has run at full size.

## With both fixes

These are single runs at 181288d1. **`deployment-three-eighths` on 36 machines is valid, and lost 0 of 6,997,722 messages,** with no new handshake and 1.11 times the packets. One proxy had 4 CPUs stolen until its zone was lost, and none of the survivors was as slow.
Takeover p99.9 was 313 ms at the crash and 475 ms at the zone's loss, which is 1.12 and 1.69 times the fault-free 281 ms. No second route was late, and 98.9% of the phones had three routes 60 s after the zone's return. Three messages were duplicated without a gateway's failure.

| `scenarios/routes`, on one machine | Lost | Peak packet rate | Three routes at the end | Missed |
|---|---|---|---|---|
| `limited-links` | 0 | 1.12 | 100% | |
| `two-slow-links` | 0 | 1.13 | 99.99% | |
| With symmetric NATs | 0 | 1.12 | 99.99% | |
| With 1% loss | 0 | 1.13 | 99.8% | 7 second and 3 third routes late |
| With other faults | 0 | 1.17 | 86.5% | Late routes. Its two slow links are in one zone, which has about nine tenths of the capacity for all |
| `two-proxies-together`; `-1500-ms` | 0 | 1.17; 1.18 | 100% | Added delay p99.9 of 381 and 395 ms, against 100 |
| `deep-queues` | 0 | 1.12 | 99.95% | 6,249 late second routes |
| `shared-links` | 2 of 117,876 | 1.08 | 99.2% | 97 messages over 5 s; late routes |
| `reconnect-storm` | 132 of 104,318 | 1.50 | 100% | 214 duplicates; late handshakes |

Of 9,900 new simulator seeds, 3 fail: two lose a downlink message, and one exceeds the fleet's packet rate.

## What stands in the way

- **The links.** After the zone's loss, the survivors need about 85% of what their links carry, and a quarter of the machines have half of that at any time. A phone on one route saves only one packet in three.
- **The takeover's goal.** Without a fault, a message takes the faster of two proxies. In a takeover it has one, and more than 0.1% of the proxies' time is spent behind a queue. Only a third copy would change that; it was not tried.
- **Duplicates** when a gateway or a proxy is seconds late.

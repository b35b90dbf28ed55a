# 1002: The new routes on separate machines

**Question.** One machine has no links, no stolen CPU time, and no room for 12 million phones. Do [three routes](1000-three-routes.md) and
[admission](1001-admission-and-shares.md) hold on real links? Is trunk loss a usable signal there, or does ordinary loss lower the shares?

An eighth of the deployment runs first, with the same load on each proxy.

## An eighth: nothing lost

`scenarios/machines/deployment-eighth.toml`, one valid run at 759fc995: 1.5 million phones, three proxies and three stores with 8 CPUs, three gateways with 4, and six generators.

- 0 of 2,313,178 messages lost, 191 duplicated, and no new handshake. Release 0.4.0 lost 9,397 of 629,000 in one crash on such machines.
- The fleet's packet rate peaked at 1.12 times, against 8. At the end, all but one phone had three routes.
- **Takeover p99.9 missed its goal** of 1.5 times the fault-free 53 ms: 103 ms at the crash, and 1,417 ms at the zone's loss. One gateway of three had crashed before, so half of the
  phones named the lost zone's gateway, and waited for a timeout.

| Phase | Time or added delay | Limit | A proxy's 8 CPUs: computing; kernel; stolen; idle | Why the last were last |
|---|---|---|---|---|
| Connecting | 203 s; half by 95 s, 90% by 172 s | 18 s of public-key work | 3.6; 2.3; 0.7; 1.4 | All generators ended within 1 s. TLS took 2.9 CPUs, 1.2 ms a handshake |
| Steady state | Median 8 ms; p99 33 ms | 5 ms | 0.8; 2.1; 0.6; 4.4 | Probably stolen time: up to 2.7 CPUs on a store and 1.5 on a proxy |
| A proxy crashes | Median 8 ms; p99 69 ms | No change | 0.7; 1.8; 0.4; 5.0 (mean with the dead one) | Not traced |
| It returns | Half of the third routes within 25 s | 2 intervals | 1.1; 2.3; 0.7; 3.8 | Admission at 5 in 8 rounds |
| A zone is lost | Uplink median 245 ms; downlink 9 ms | No change | 0.7; 1.6; 0.7; 5.0 (likewise) | The named gateway |

## Full size: a collapse before any fault

`deployment-on-machines.toml`, one **invalid** run at 18d1e6f0 on 87 machines: 11.7 million of 18.1 million messages lost, and 580,509 new handshakes. That is worse than 0.4.0's run.
One of 48 generators, with 4.5 CPUs stolen, was still connecting at time 0 and aborted 10 s later. The others' links dropped packets once the collapse had begun.

| Phase | Time or added delay | Limit | CPUs: computing; kernel; stolen; idle | Why |
|---|---|---|---|---|
| Connecting | 417 s; half by 134 s, 90% by 300 s | 65 s of link capacity | Proxy: 2.0; 2.3; 1.1; 2.5 of 8 | The second half shared the links with keepalives. The last generator had 3.4 CPUs stolen |
| The first 20 s | Median 32 ms at 0 s, 73 ms at 8 s, 491 ms at 16 s | 5 ms | Gateway: 0.8; 1.5; 0.8; 0.9 of 4. Proxy: 1.1; 2.4; 1.6; 2.8 | Queues between gateways and proxies |
| From then on | 40% of the messages lost, rising to 87% | | About the same | Phones sent 2.2 times their packets, and proxies received half of the usual number |

What was measured during the run:

1. **The links queue instead of dropping.** Trunks had round trips of 0.4 to 2.7 s, and almost no retransmissions. After the connecting phase, no proxy had measured a capacity, although one
   with 5 CPUs stolen received 40% of its datagrams. *Loss alone was the wrong signal.* The one-machine scenarios could not show that, because their links have no queue.
2. **The gateways' links were probably the first limit.** At 2.3 minutes, one gateway had 1 to 3 MB unsent for each proxy, while its round trip to the core was 12 ms. Half of the proxies reached phones in about 100 ms.
   The eighth gives a gateway only 38% of the full load, and an eighth of the trunks: with 768, few segments carry more than one frame. Gateways do not count their link in their admission.
3. **A fleet that goes silent spends its saved tokens at once.** Three keepalives and four attempts are 2.3 times a round, within each phone's P8.
4. **Congested proxies planned from stale reports.** 60 to 70% of their keepalive replies changed a phone's list, and each read 5,000 records a second.
5. Each proxy held 10,000 TCP streams of phones that had taken the congestion for blocked UDP.

The table's source sums all of a machine's interfaces, so its packet rates count a tunnel twice, and are left out here.

## The same on one machine

`limit_packet_rate` now takes `queue_ms`. `routes/deep-queues` is `two-slow-links` with queues of 3 s. It collapses in the same way, with 2.2 times the packets.
These are single runs on a busy machine.

| Change, each added to the previous | Result |
|---|---|
| None | Collapses at the zone's loss |
| A queue of 100 ms on every trunk counts as saturation | Collapses earlier, at the proxy's crash |
| An idle silent phone waits 4 s, and a late reply causes no keepalives; a proxy whose trunks have timed out stays saturated | The same. Proxies that admitted 6% still read 500 records a second |
| A proxy whose trunks are late plans only the open routes, and a phone follows only a round's first plan | Recovers 60 s after the crash, and collapses at the zone's loss: 40,853 of 98,212 lost. The small version loses 0 instead of 713 |
| Two routes that miss one round are no longer reported as failed | **Kept up to here.** With the next row's changes, the crash passes in four runs of four |
| [A congested planner assumes its own admission for the others; second routes are refused at 95%, and twice as fast](alternatives/1002-earlier-refusals-on-e32aa455.patch) | Either or both: the zone's loss still collapses, 15 to 30 s later. Not kept |

With the kept changes and the first of the last row, `two-slow-links` still loses 0 of 156,127, at 1.12 times the packets. 9 messages were duplicated, and 628 second routes were late.

## What stands in the way

- **A queue turns a slow proxy into a lost one.** Its excess fills 2.5 s of queue in about 8 s, and its trunks time out, while a lower share needs a round of 30 s. Its phones then all need second routes, which the zone's
  other proxies cannot carry: 1,500 keepalives and 600 trunk segments a second, on links of 2,000. Without a queue, the trunks survive by retransmission.
- **Once store reads time out, no new route completes,** and each phone with one route keeps trying three times a round. The collapsed proxies read 170 to 680 records a second and validated at most 40 paths.
- **Nothing reduces a gateway's packets** when its link queues: second copies, retransmissions and pings continue.

Options that are not tried: a trunk timeout that grows with the measured round trip; a proxy that refuses a new route at once while its store reads fail; second copies and admission that follow
the trunks' delay; and fewer trunks for each gateway, so that frames share segments. A run on fewer machines should give each gateway its full load first.

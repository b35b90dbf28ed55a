# 1000: Three routes, one plan a round, one token bucket

## The problem

Release 0.4.0 collapsed at full size. These are single runs of 12 million phones on 63 machines (24 proxies, 6 stores and
24 generators with 8 CPUs, and 9 gateways with 4). A link's steady load was 50,000 packets/s each way, about half of its limit. The generators'
links also dropped packets, so the run was invalid and overstates the loss.

| Phase | Result | Limit | Machines' time, in CPUs of 8 | Why the last were last |
|---|---|---|---|---|
| Connecting | 310 s; half of the generators by 235 s, 90% by 265 s | 18 s of public-key work; 65 s of link capacity | Proxy: 2.4 computing, 1.9 kernel, 0.7 stolen, 3.0 idle | A slow generator machine |
| Steady state | Added delay: median 18 ms, p99 150 ms | 5 ms | Proxy: 0.7 computing, 2.0 kernel, 1.5 stolen, 3.9 idle | Probably machines with 3 to 4 CPUs stolen |
| One proxy crashes | 2,333 messages lost; takeover p99.9 9.5 s | No added delay | Phones sent 2.5 times their normal packets | Two machines with 5 CPUs stolen got an equal share |
| A zone is lost | 1.5 million of 12.5 million lost; 12,176 handshakes | No added delay | 5.5 times the packets, and 20,000 TCP connections a second. Workers used 1.9 CPUs | Repair was paced by worker load, and the links were the limit |

Four things combined: a failure made a million phones repair at once, the pacing could not see a full link, loss caused more packets, and a
slow machine got an equal share.

## A crude patch first

[The patch](alternatives/1000-paced-routes-on-b5513c7.patch) has a switch for each idea. Every row but the first also has no unprompted alerts and one reply
a round. The figures are messages lost of 125,000, and the phones' peak packet rate relative to the steady state.

| Routes | Switches | `limited-links` | `two-slow-links` |
|---|---|---|---|
| 2 | 0.4.0 | 8,718; 8.4 | 23,973; 6.6 |
| 3 | | 26; 3.2 | 22,549; 2.9 |
| 3 | No retries while a route works (CALM) | 0; 1.2 | 355; 1.3 |
| 3 | CALM, admission by the receiving proxy (ADMIT) | | 558; 1.1 |
| 3 | CALM, ADMIT, placement by capacity (MEASURE) | | 43; 1.1 |
| 3 | Those, and closing a route before its replacement opens | 0; 1.1 | 0 in three runs; 1.1 |
| 2 | CALM | 0; 1.7 | 912; 1.7 |
| 2 | CALM, ADMIT | | 7; 1.4 |
| 2 | CALM, ADMIT, MEASURE | 0; 1.5 | 0 and 0; 1.5 |

**Three routes alone were a wrong guess:** at full size they removed the spikes, but retries on the slowest links still lost 1.46 million messages.
Two routes lose nothing either, but leave a phone on one for 18 to 55 s at the median. Three load each proxy as two do after a zone's loss.

## The design

- **The plan is the admission.** One keepalive in each round reports the phone's routes, and its reply says which to keep. Failure notices, returns, drains,
  rebalancing and admission are all that one answer, computed from what gateways already report. Alerts, confirmations, invitations, four pacing rates and the rule for flapping proxies are gone.
- **Keepalives go in turn.** If the asking one is lost, the next asks instead of being quiet. So a loss changes a flag, and adds no packet.
  That answers [0165](0165-fewer-keepalives.md)'s objection to unanswered keepalives: each route still replies every third round.
- **One token bucket for the client,** with three reserves. P8 is then a property of 80 lines, not of every state.
- **One search table,** only while every route is silent.

## What failed

| Attempt | Result | Now |
|---|---|---|
| A bucket for each flow | A renewal had two, and exceeded P8 | One for the client, which also pays for handshakes |
| Prompting a phone for each downlink copy that met an old epoch | A returning proxy took the fleet's rate to 2.3 to 2.5 times, because the other copy had already arrived | Only a gateway's query prompts |
| Changing the carrier at its first answer | The end of a radio gap moved 28 of 48 phones to TCP | One more keepalive on the current carrier |
| Letting a waiting message's search take every token at once | After gaps of 1.4 to 4 s, periodic keepalives were up to 28 s late, and NAT mappings expired | For 3 s it leaves the round's tokens |
| One token for a TCP attempt | 7 of 48 phones exceeded P8 by up to 3.5: it is a SYN and a datagram | A second token once it is established |
| Two tokens for it in advance | After the loss of all records, the handshake took 139 s instead of under 126 | The same |
| Cancelling the MTU check at any silence | Large messages' own timeouts cancelled it: 22 calls failed in 60 s | Only a keepalive's timeout does |
| Reporting two routes that miss one round as failed at once | A second route after an isolation took 37 to 55 s instead of 52 to 68. But an outage that ended inside a round, or a queue, moved two healthy routes: 19 of 96 test runs | Two missed rounds, always |
| Adding tokens at a lost route and at each change of carrier | 11 to 24 of 5,000 phones exceeded P8 on congested links, where the expected challenge never came | Only a challenge or an epoch adds any |
| Finding a proxy's new address from the sequence number that its RESYNC echoes | Slow, and a copied datagram could steer it | The RESYNC carries the address |
| Ordering epochs by their bytes, to tell an old list from a new one | Without etcd, the generation is 0 | A list's epoch counts if it differs from the previous list's |
| Letting a minority divert as soon as the other route had one timeout | No retransmission was ever protected | From the message's third timeout |

## What it costs

- **Size.** The path model and repair have 1,650 lines, against 2,240. The goal was half. Admission and shares add 260. What remains is mostly
  carriers, MTU, NAT rebinding and partitions, which three routes do not simplify.
- **No alert.** Three crashes 5 s apart lost 35 of 4,349 messages, where 0.4.0 repaired in between.
- **The search is slower once the bucket is empty,** because P8 now counts connections. With 11 of 12 proxies down, 23 messages in succession were lost instead of 2.
  Sending discoveries in place of a message's retransmissions would be free, and is not tried.
- **The fleet's bound of 1.25 needs three routes.** A second route within one interval costs two packets, where a round has two.

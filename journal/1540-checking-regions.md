# Checking regions from outside

## Problem

The checker knew one cluster: "every proxy had failed" exempted every message. Applied to a region's loss, that would have excused exactly what
[cells](1400-cells.md) promise. Applied to all cells as one cluster, a lost region would have exempted nothing, not even a call to a phone that no packet can reach.

## Decisions

**Conditions belong to a cell.** The old timeline became `CellTimeline`, unchanged, and there is one for each cell. A phone is judged under that of the cell in which the wire shows its routes.
While that cell is lost, it is judged under the other cell that has its record. The existing rule for a phone without a route then gives the bound of one interval plus 5 s, with no new number.

| Question | Chosen | Rejected |
|---|---|---|
| The delay between nodes | A TUN interface, into which policy rules send the packets between regions. It measures 80.8 ms for 80 | netem, which this kernel lacks. A TCP relay would hide the round trip from congestion control |
| The delay of phones | In the generator, by the proxy's region. A shard can then simulate all regions | A shard for each region, whose cores would need a delayed link too |
| What added delay excludes | The access network, and one crossing from another region's core | The distance to the serving cell, which would hide a wrong home |
| A lost region's core | The others send its unfinished requests again, as a carrier would | An exemption for them, which would also cover other regions' phones |
| A message across a cut | It is sent, is exempt from P2, and must get a true answer | Not sending it, which leaves P5 unchecked where it is hardest |
| "Had been copied" | The flow's age when it lost its last route, against 2 s | The partner's disks after the run: a home that returns fills them. The stores' own lag is the product's word, so it is only checked against the same limit |
| The right cell | Region and weight at each grant, and each cell's share at the end | The product's hash function |

Three things are excused beyond a phone without a route: a message across a cut; a flow younger than the lag, until its documented handshake; and a call's request for a phone that has no route yet.

## Mistakes of the checker

- **798 messages were excluded without a word.** The home sent them to a mapping that the guest had let expire, which counted as a loss of the access network. Only the serving cell's mappings count now.
- The end of a pause restored a guest's old routes, so guests seemed to return at once. I took all 323 moves in one second for that. With the fix there were 297, and those were the product's.
- Shards take a restarted region to be ready after 10 s, and then counted 10 s of returns in one bin.
- A phone that leaves closes its routes, which counted as 612 lost routes.
- Three runs on 4 CPUs had a p99 of 50 to 500 ms, and looked like a partner that disturbs its own phones. With 2 CPUs each it was 6 ms.

## What it found

| Finding | Cause | State |
|---|---|---|
| 113 to 260 of 72,000 messages reached a phone twice, up to 10 s apart | After the partner's copy was acknowledged, the home's was still sent to the returning phone | Fixed: one message number, and cancellation |
| 297 of 2,000 guests went home in the first second after a pause | The resumed proxies answered 13,000 queued keepalives | Fixed, and so were the late answers to return probes |
| A flow younger than the lag never handshook | Probes of the other cell took the admission check's tokens | Fixed |
| With clocks 90 s apart, the messages that are pending at the move are lost | A message keeps its deadline | Known issue |
| A request for a cut-off cell had no answer after 12 s | It waited 10 s at each of two gateways | Fixed |
| A guest with one route at home stayed with a paused partner | Its home's route gave it no plan | Fixed |
| With an interval of 30 s, 10 of 10,000 guests took 41 s | The partner's new ramp refused their probe late in the round, and the next is half a round later | Fixed: 32.2 s |
| A partner's own phones notice its guests | See [the headroom](1541-headroom-of-a-partner.md) | Known issue |

## Results

Single runs of `scenarios/regions`: three regions 80 ms apart, 3,000 phones, 300 messages/s, and an interval of 5 s, so the bound is 10 s. No phone handshook again, except three whose flows were 0.1 s old, with 150 new phones a second.
The stores reported a lag of at most 0.7 s. The cuts were run before a move became 0.6 s faster.

| Region 0 | Lost messages | Slowest uplink takeover | The last guest | Other phones' p99 | Most returns a second |
|---|---|---|---|---|---|
| Has no fault | 0 of 5,911 | | | 10 ms; median 0.6 | |
| Crashes | 0 of 36,014 | 2.0 s | 7.3 s | 9 ms | 24 |
| Is paused | 0 of 35,916 | 2.1 s | 7.3 s | 9 ms | 23 |
| Is cut off from all | 0 of 35,939 | 2.7 s | 7.9 s | 15 ms | 23 |
| From the phones | 0 of 35,820 | 2.8 s | 7.9 s | 17 ms | 25 |
| From the regions | 96 of 13,481, which crossed the cut | | | 6 ms | |
| From both, among replays, with clocks 3 s apart | 1,736 of 36,050, which crossed the cut or had no route | 2.8 s | 8.0 s | 8 ms | 25 |
| Crashes, with 30,000 phones and an interval of 30 s, before the ramp | 141 of 168,030, to phones without a route | 2.6 s | 32.5 s | 8 ms | 31 |

The other regions' phones lost no message, and without replays no route. Adding one cell and draining another lost 0 of 24,071. With Kamailio, 5 of 3,022 calls failed at a crash: four to a phone that had no route yet, and one that rang on a failed core node.

The same crash with three hosts and two shards, each host behind a real delay, gave the same takeover: 1.8 s, and at most 2.7 s.

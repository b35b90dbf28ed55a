# 1001: Admission and shares from a proxy's own measurements

## The problem

On real machines the link saturates before the workers do, and its limit differs between machines and minutes: 95,000 to 130,000 packets/s beside a
proxy, and 30,000 to 55,000 while the host takes half of the CPUs. [0.4.0 paced repair by worker load](1000-three-routes.md), and gave every proxy an equal share.

## The signal

| Option | Why not |
|---|---|
| Phones report their loss | A phone can lie, and its own access network loses more than the link |
| Gaps in phones' sequence numbers | The same |
| The host's counters of TCP reordering, as in the first patch | They cover a whole network namespace, and phones' TCP connections steer them |
| Interface drops | A provider's limit drops packets outside the machine |
| **Loss on the proxy's own trunks, or an overloaded worker** | Chosen. Only nodes have trunks, and they cross the same link |

The packet rate during two such seconds is the capacity. It is forgotten over 100 times the time for which it was confirmed, at most an hour.

## The control

Each proxy publishes a weight, a share and an admission probability. They travel in the trunk's status and a gateway's report, so they need no etcd.

- One level orders what is given up: third routes, then handshakes, then second routes.
- The proxy that answers a keepalive draws for the one that would receive the route. A refused phone therefore sends nothing to a full link.
- The draw advances by the golden ratio each round. With a probability of 5/8, every phone is admitted in one of two rounds; independent draws would
  leave 0.7% waiting after five.
- 5/8 is also what the fleet's bound allows: a returning zone adds at most two packets and a keepalive to a round of three.
- The share removes endpoints in a fixed order, so lowering it moves each phone once.

## Attempts

`two-slow-links`: 90,000 phones on nine proxies with links of 2,000 packets/s, two of them 900. A proxy crashes, and then a zone.

| Controller | Lost of 155,000 | Peak rate | Three routes at the end |
|---|---|---|---|
| 0.4.0 (of 125,000) | 23,973 | 6.6 | |
| The share decays at any saturation; admission fills 85%; stores' replies are not counted | 15 | 1.14 | 97.1% |
| The share follows only the load of open routes; admission fills 95% | 0 | 1.12 | 99.98% |

The first one took the burst that it had admitted itself for a lack of capacity, and 21% of the phones had one route after the zone's loss. The second has 14%.
Those are phones that had given up a third route on the slow links, so they wait for capacity: 26 s at the median, and 124 s at most.

`capacity_controller_test.cc` runs the production controller and planner in a closed loop. These are the phones with fewer than three routes at its end.

| Gain | Target 92% | Target 95% |
|---|---|---|
| 0.15 | 80 | 26 |
| 0.3 | 25 | **26** |

The result is flat around the chosen values.

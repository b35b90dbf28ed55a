# 120 million phones

**Question.** Does any cost of a node grow with the number of cells, and what limits ten full cells?

## Ten cells with few phones

`bench/cells.py`: each cell has 24 proxies, 3 gateways, 3 stores, 3 etcd members, 1,000 phones and 40 messages/s. The figures are each role's mean over 30 s, from single runs that kept every promise.

| | One cell, 4 CPUs | Five runs of two cells at once, 12 CPUs | Ten cells in five regions, 12 CPUs |
|---|---|---|---|
| Proxy: CPU in ms/s; MB; connections | 8.8; 7.8; 12 | 10.2 to 11.0; 7.1; 12 | 10.2; 7.3; 12 |
| Gateway | 30.2; 7.6; 42 | 35.2 to 36.5; 7.8; 44 | 37.0; 8.4; **59** |
| Store | 10.3; 8.6; 61 | 13.7 to 14.4; 9.8; 69 | 13.3; 10.4; 71 |
| etcd | 41.3; 39; 45 | 49.7 to 53.2; 39 to 41; 45 | 50.8; 41; 45 |

Ten cells seemed to cost each node 16 to 29% more CPU time than one. So did etcd, which knows nothing of cells, and that prompted the middle column: the same number of processes, in deployments that do not know each other.
The rest is the busier machine, and the virtual network that one cell runs without. Against it, proxies, stores and etcd are equal, and a gateway needs 3% more.

**One cost does grow.** A gateway keeps a link to each cell that it has forwarded to, and accepts as many: about 2 connections and 70 kB for each cell. At the limit of 64 cells that is 130 connections.
A partner costs a store 8 connections, however many cells there are.

A first run failed. With 768 handshakes at once, just after 330 processes had started on 12 CPUs, 3,068 handshakes timed out, and 28% of the phones took another region. That is the documented reaction to a home that does not answer,
but they stay there until they renew. The benchmark now connects 16 at a time.

## Projection

This multiplies the [full-size cell](1005-full-size.md), in its latest run of 12 million phones without a lost message. Ten full cells were not run.

| | One cell, measured | Ten cells |
|---|---|---|
| Machines | 24 proxies, 9 gateways, 6 stores | 390 |
| Processes' CPU | 23.8, 4.6 and 2.0 cores | 304 cores, of 2,760 |
| Memory | 15.7, 1.8 and 0.8 GB | 183 GB |
| Messages; new flows | 50,000/s; 4,000/s | 500,000/s; 40,000/s |
| A proxy's link | 90,000 packets/s, of 110,000 to 160,000 | The same |
| A cold start | 212 s | The same, since cells start independently |
| Copies to the partner | | 4,000 records/s of 166 bytes for each cell, against a limit of 60,000 |
| Forwarding | | With two cells in a region, half of the downlink passes a second gateway; with 5% from other regions, 53% |

## The first limit

**The partner's links.** Without a fault, nothing stands in the way of ten cells, or of 64. But a full cell's proxies use 56 to 82% of their links, and a partner needs [three times its own packets](1541-headroom-of-a-partner.md).
So on these machines, 120 million phones that survive a region's loss need 37,000 to 53,000 packets/s on each proxy, which is 205,000 to 295,000 phones: **410 to 590 proxies, not 240.** With 240, a lost region's phones would overload their partners.

Next comes the core, which is not sigedge's: the shipped Kamailio replicates each registration to every node, so each would hold 120 million. After that, gateways: forwarding raises their messages by about a quarter, unless the core selects the cell by the token.

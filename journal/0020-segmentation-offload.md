# UDP segmentation offload in the proxy

**Problem.** With 12 million flows on one machine, the kernel had 69% of the proxy workers' time and 57% of the phone threads' (0019).
On loopback each datagram crosses the IP layer once in each direction, and both ends run on the same 32 cores. The generator already
sent groups with `UDP_SEGMENT` (0084), but the kernel split them before the proxy's socket, and every reply was a packet of its own.

**Options.**

| Option | Verdict |
|---|---|
| AF_XDP at both ends | Halves the reply's cost (0032), and would help real phones too. It needs a veth pair for each proxy, privileges, and our own routing and steering. Not built |
| A shared-memory transport for simulated phones | A test back door in the product. Rejected |
| The generator's grouping by destination and size, in the proxy | It reorders datagrams of different flows to form groups, which can only help phones that share an address and a port. No real phone does. Rejected |
| `UDP_GRO`, and `UDP_SEGMENT` for consecutive datagrams to one address | **Chosen,** as `worker.segmentation_offload`. It keeps the order, and the fragments of a large message are such a sequence |

**Gain for a real phone.** Proxy CPU time for one 64 KiB downlink message to an agent on an idle cluster, in three alternating runs of
150 messages on the 2-core machine: 804, 852 and 815 us without, and 636, 589 and 627 us with. The delay did not change. A keepalive or
a message of one datagram gains nothing, so the switch is off by default. Kernels can also reject such a packet on an interface without
checksum offload; we had no such interface to try.

**Gain for simulated phones,** of which a thread's all share one socket. At 960,000 datagrams and 4,000 handshakes a second, 24 proxies
took 9.1 to 10.6 cores instead of 13.8, and the generator 5.9 to 6.8 instead of 7.7. The runs differ in VM and flow count as well.

**This gain is an artefact of the test's network.** It lets the whole deployment fit on one machine, with every datagram still sealed,
opened and checked. It says nothing about a production proxy's cost, so the comparison with the peers and the sizing formulas use only
runs without it.

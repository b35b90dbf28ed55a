# Placement lookup time

**Problem.** A gateway ranks the proxies for each downlink transmission. Rendezvous hashing is O(n), and took 6.7 us at 3,000
proxies, out of 10 us per message. The design asks for O(log n). Entry 0006 rejected a plain hash ring for its size.

Multi-probe consistent hashing needs far fewer points: an endpoint takes several positions on the ring, and belongs to the point
that follows any of them most closely. With an index by top bits, a lookup is O(1). `alternatives/0066-multi-probe-placement.cc`
gives the CPU time to choose one proxy in each of three zones (two runs of the rings and one of each loop; 2-core AMD EPYC VM):

| Proxies | 3 | 24 | 300 | 3,000 | Rebuild at 3,000 |
|---|---|---|---|---|---|
| Rendezvous, first version | 0.08 us | 0.23 us | 0.97 us | 6.72 us | no ring |
| **Rendezvous, tight loop (chosen)** | 0.06 us | 0.14 us | 0.53 us | 3.18 us | no ring |
| 32 points and 32 probes | 0.5 us | 0.5 us | 0.7 us | 1.1 us | 8 ms |
| 128 points and 8 probes | 0.13 us | 0.13 us | 0.23 us | 0.9 to 1.1 us | 34 to 39 ms |

The first version wrote to its result inside the loop, so the compiler had to reload the endpoint ID and the threshold for each
proxy. The tight loop keeps both in registers, and returns the same rankings.

A ring saves 2 us per downlink message at 3,000 proxies, and nothing at today's 24. A gateway worker rebuilds its placement when a
proxy joins or leaves, so the return of a zone of 1,000 proxies could cost each worker 8 s of rebuilds. Updating the ring in place
would fix that, and the search for the top 24 proxies would need more code. Its figures are also with warm caches, which a gateway
does not have for 1 to 6 MB of points. Placement therefore stays O(n), at 1 ns per proxy.

Rejected without building: rendezvous among the next 64 nodes of a ring. Removing a proxy shifts the window, which moves flows
between healthy proxies at the moment of a takeover.

Two more were rejected without building. A tree of weighted rendezvous choices is O(log n) and even, but removing a proxy changes its
ancestors' weights, which also moves flows between healthy proxies. Probing a table of slots until one is occupied is O(1), even and
minimal, but only if the slots are dense: every node would need one agreed numbering of the proxies, where now a name is enough.

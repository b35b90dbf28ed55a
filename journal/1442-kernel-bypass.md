# 1442: No AF_XDP back end

**Question.** AF_XDP had halved the cost of an echo ([0032](0032-udp-interfaces.md)). Would a second back end for the phones' sockets reach half of Kamailio's CPU time?

## Measurement

A bare server behind a veth pair got 50,000 datagrams/s, and read them every 0.8 ms. These are µs for each, softirq included: the median and range of three runs on a busy Xeon VM.

| Interface | With a reply | Without | With a reply, and 250 µs of moderation | Without |
|---|---|---|---|---|
| `recvmmsg` and `sendmmsg` | 4.8 (4.5 to 4.9) | 3.3 (3.1 to 3.4) | 4.4 (4.3 to 5.3) | 2.9 (2.6 to 3.2) |
| AF_XDP, copy mode | 3.7 (3.5 to 4.2) | 2.8 (2.7 to 3.0) | 3.3 (3.3 to 3.6) | 2.5 (2.3 to 2.7) |
| Packet rings | 3.9 (3.6 to 3.9) | 2.7 (2.6 to 3.1) | 3.0 (3.0 to 3.5) | 2.4 (2.3 to 2.5) |

An earlier series on an EPYC VM, with 1 ms batches, gave 5.2 to 7.4 and 2.4 to 3.1 for sockets, and 2.3 to 3.7 and 1.6 to 2.1 for AF_XDP.

**The gain is mostly in replies, and [three routes](1003-cost-of-three-routes.md) removed half of those.** A proxy now receives about 58,000 datagrams a second and sends 25,000. That makes the gain 0.04 cores on the Xeon and about 0.11 on the EPYC, or 4 to 9% of the edge.
Setting the interface's interrupt moderation to 250 µs gains 0.11 to 0.18 cores, with no code.

## What it would cost

- AF_XDP delivers by the interface's queue, not by flow ID, so datagrams would pass between workers (I5).
- The [overload control](1220-overload-of-a-proxy.md) relies on a socket for each traffic class, on shrinking their buffers, and on a socket filter. Each would need a second implementation.
- It needs privileges, neighbour and route lookups of its own, and bypasses the operator's firewall, so it could not be the default, which is what the goal is for.
- It removes no packet from the link, which is [the limit at full size](1005-full-size.md).

Not built. A network card with a zero-copy driver may gain more; we had none.

# recvmmsg, io_uring or AF_XDP

**Problem.** The kernel's UDP path is most of a proxy's cost per datagram. Would another interface avoid it?

`alternatives/udp_echo_interfaces.cc` echoes batches of 64 datagrams over a veth pair. One thread alternates between
client and server, so nothing sleeps. On veth the sender also runs the receiver's stack: the request phase includes the
server's receive path, and the reply phase the client's. CPU microseconds per echo, median (range) of 5 runs, on a busy
2-core AMD EPYC VM:

| Server | 64 B: request | 64 B: reply | 800 B: request | 800 B: reply |
|---|---|---|---|---|
| `recvfrom`, `sendto` | 4.4 (4.3 to 5.6) | 5.3 (5.2 to 6.7) | 4.8 (4.3 to 5.2) | 5.7 (5.1 to 6.2) |
| **`recvmmsg`, `sendmmsg`** | 4.7 (4.3 to 5.2) | 5.4 (4.9 to 5.9) | 4.6 (4.4 to 4.9) | 5.2 (5.0 to 5.6) |
| io_uring: multishot receive, buffer ring | 4.9 (4.5 to 5.2) | 5.6 (5.0 to 5.8) | 4.7 (4.6 to 6.3) | 5.5 (5.3 to 7.5) |
| AF_XDP: native XDP, copy mode | 4.1 (4.0 to 5.3) | 2.3 (2.3 to 3.1) | 4.5 (4.1 to 5.1) | 2.6 (2.4 to 3.1) |

The request phase is the same code in the first three rows, so its ratio to the reply phase cancels the noise: reply / request
is about 1.20 unbatched, 1.13 with `mmsg`, and 1.11 to 1.20 with io_uring.

- System calls are not the cost. Batching them saves 6%, and io_uring saves nothing more: each datagram still passes
  routing, allocation and the socket layer. Many container profiles also forbid io_uring.
- AF_XDP halves the reply phase. It needs `CAP_NET_ADMIN`, `CAP_NET_RAW` and `CAP_BPF`, and bypasses the host's firewall. The
  proxy would have to do its own routing, neighbour lookup, checksums and flow steering, none of which this program pays for.

**Decision.** `recvmmsg` and `sendmmsg`. At a proxy's 40,000 datagrams a second, AF_XDP's 3 microseconds are 0.12 cores. A
physical interface with zero-copy support was not available, and might gain more.

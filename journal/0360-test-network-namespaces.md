# One network namespace for each test module

**Problem.** With 16 pytest workers, about a quarter of the tests failed with `cannot find 128 free ports`.

**Cause.** The first guess was the number of workers. But the harness searches the upper half of the
ports below the ephemeral range, which by default has room for over 100 clusters. With
`ip_local_port_range = 1024 65535`, a common tuning on large machines, it has room for three. In a
namespace with that range, release 0.2.0 passed 7 of 7 tests with 3 workers, and failed 4 with 5, with
the same error. The range of the machine that first failed is not known.

| Option | Outcome |
|---|---|
| A wider search | Every other port is ephemeral, and can be taken while a node restarts. |
| A namespace per test | Rules out clusters that a module shares. |
| A namespace per worker | Works, but a module inherits its predecessors' sockets. |
| **A namespace per module** | One `unshare` call. A new namespace has the kernel's default range. |

A user namespace can be entered only by a process with one thread, which an xdist worker is not. The
controller therefore enters it, unless it is root, and the workers inherit it.

The port search stays, because the demo and the benchmarks use it on the host's network, and because it
keeps `sigedge`'s own selection off the ports that a test has not bound yet.

**The other failure had another cause.** `test_message_is_acknowledged_only_after_the_cores_tcp_has`
waited until the gateway's uplink counter was exactly 2. While the core refuses connections, the gateway
withdraws the first request, the agent retransmits it, and each attempt is counted. In 9 of 9 runs on 32
cores, the counter was 3 before the second request was sent. The test now waits for an increase. Its
assertions about acknowledgements, and that the core reads exactly two requests, are unchanged.

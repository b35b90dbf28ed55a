# Default thread counts, and the capacity warning

**Problem.** Every proxy had one worker by default, although the capacity guide asked for two.

**Where to decide.**

| Option | Why not |
|---|---|
| `cluster plan` writes a count | It runs on another machine, and hosts get resized. |
| Each node takes all usable CPUs | A local cluster of 24 proxies on 32 cores would start hundreds of workers. |
| The supervisor pins each child | Does nothing under systemd, and an idle node's cores are lost to a busy one. |
| **The plan writes a fraction, and the node multiplies** | Chosen: each side states what it knows. |

Shares are equal among proxies, stores and gateways, although proxies use most of the CPU time. A share
only sizes thread pools, and limits nothing. The limit of 8 is a judgement, not a measured optimum: each
worker multiplies the connections to stores and gateways, and batches less.

**What depends on the count.**

- Address hints are in one file per worker. With another count, release 0.2.0 could not call idle phones
  after a restart of all proxies. Letting each worker read every file would race with the others' writes,
  so the process moves the slots before its workers start. A crash during that step loses hints only.
- A gateway's worker `i` listens on the trunk port plus `i`. An existing file may have another service on
  the next port, so the default grows only as far as `trunk.reserved_ports`, which new plans set.
- Existing plans have explicit counts, and keep them.

**The capacity warning.** A fixed number of flows per worker would ignore the hardware and the traffic.
Two scrapes of a CPU counter would slow every `status` down, or be noisy. Each node therefore exports a
10 s average of its workers' CPU time. The first draft divided the total by the survivors' total capacity,
which hides a small node among large ones: placement is unweighted, so the smallest decides. Scaling
linearly overestimates, because batches grow with load: 2.4 times the traffic took 1.5 times the CPU time.
That margin stands in for route repair. At the documented 0.58 cores for 500,000 phones, one worker gives
87% and a warning. The threshold has not been calibrated against a zone's loss at full size.

It is a warning, not a failure, because a rolling restart waits for `status` to succeed.

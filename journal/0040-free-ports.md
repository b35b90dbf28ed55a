# Free ports for local clusters

**Problem.** `cluster up` writes ports into configuration files before the processes bind them.
Tests start many clusters at once, and kill and restart nodes, so a port must stay usable while no
process holds it.

**Options.** These were reasoned about, not measured.

| Option | Weakness |
|---|---|
| `bind(0)`, close, reuse the number | The port is in the ephemeral range. While its node is down, the peers' own reconnection attempts draw source ports from that range. |
| Pass bound sockets to the children | The `command` in cluster.json could not restart a node, and a killed proxy's port would stay open, unlike in a real crash. |
| One loopback address per cluster | IPv6 has only `::1`, and wildcard listeners still collide. |
| Lock files | Their scope is a file system and a user, but a port's is a network namespace. |
| Blocks of 16 ports below 32768, each locked by an abstract Unix socket | An unrelated program can still take a port. Each is probed once, when it is reserved. |

**Choice.** The last. The kernel releases the lock when its holder exits, and the Python harness
takes the same locks.

**Wrong first version.** It locked a block by binding the block's first TCP port. A gateway needs
one consecutive port per worker, and with 32 workers that range crosses the next block's lock.

**Known gap.** The ports of a node that `sigedge add` creates are locked only while that command
runs. A spare node's are locked from the start.

**Wrong guess:** that the ephemeral range starts at 32768. On a machine where it was 16384 to 32767, at least 8 of 35 clusters started
together lost a port. The range is now read from the kernel.

**The gap was wider than we thought, and failed CI.** `cluster plan --base-port 0` also exits before anything binds its ports. A parallel
test took one of its blocks, that test's node answered `/ready`, and `cluster up` then polled a proxy that had exited for 120 s. The CI
log had only the final error; pointing a plan's proxy at another cluster's store reproduces that error. Two changes followed:

- The test harness reserves 128 ports for each cluster for the whole test, and passes `--base-port`. That also covers added nodes and
  a cluster that is started twice.
- `cluster up` fails with a child's log as soon as that child has exited, even if its address answers.

# One plan directory for local and multi-host clusters

**Problem.** A local cluster, the load generator's cluster and a deployment on 100 hosts need the
same credentials, files and start order, and no process may run commands from another machine.

**Choice.** All three use one library and one directory format. Commands reach running nodes only
through etcd (drain requests, the partition map, revocations) and read-only connections.

- `sigedge add` could have started a detached process, which `cluster up` would then not stop.
  Instead it edits plan.json and signals the local `cluster up`, whose PID comes from a record lock
  and so cannot be stale. `cluster up` must restart nothing by itself, so "not running" cannot mean
  "start it": each node has an activation count, and starts once for each value.
- Children are started through `setpriv --pdeathsig KILL` with `posix_spawn`. They die even if the
  supervisor gets SIGKILL, and the load generator does not fork its address space.
- A second `cluster up --core` in one directory moves the old files to `previous-N/`. Refusing would
  break Ctrl-C and rerun, and deleting would lose an authority that may have issued certificates.

**Measurements,** on 2 cores that other builds kept at a load average of 10 to 20, so wall times
are rough.

| | Before | After |
|---|---|---|
| `cluster plan` for 1,000 proxies on 100 hosts, one run each | 3.7 s user CPU, 8.8 s wall | 1.2 s, 4.3 s |
| `cluster up` until ready, 4 alternating runs each | 1.6, 1.7, 2.4, 2.4 s | 1.3, 1.5, 1.5, 2.4 s |

The plan first ran `--check` on every node, which parses four credential files each. It now checks
one node per role and each node that has its own `--set`. For `cluster up`, the change is a 200 ms
election timeout for a single etcd member instead of 1 s; the gain is about the size of the noise.
A start costs 0.5 to 0.9 s of CPU over all 9 processes, and a stop takes about 0.1 s.

**Limits.** etcd serves `/health` rather than `/ready` on its admin address. It cannot check a URI
name, so members restrict their peers by the common name `sigedge-control`, and every node
certificate has full client access.

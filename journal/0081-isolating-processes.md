# Telling the processes' packets apart

`isolate` must drop traffic between two particular processes, outside the product and without
privileges. On loopback, every outgoing connection comes from 127.0.0.1 and an ephemeral port.

| Option | Why not |
|---|---|
| Bind source addresses in the product | A setting that exists for a test, and etcd lacks it |
| nftables `skuid` | An unprivileged user namespace maps one user |
| nftables `socket cgroupv2` | Needs a delegated cgroup |
| Ports read from `/proc` | Misses every reconnection, which is the interesting case |

Only the chosen one was built: a network namespace and a veth pair for each node, routed through the
generator's own namespace, where one nftables table per event drops by address. Overlapping events
need no bookkeeping, and the router's address is never filtered, so probes and metrics keep working.
Scenarios without `isolate` stay on loopback, so they also run where user namespaces are disabled.

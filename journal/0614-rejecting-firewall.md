# A firewall made `flow revoke` take running nodes for stopped ones

Found by a tester (a model). A zone was cut off for longer than the lease, and its firewall rejected the administrator's
connections. The command exited 0, and 15 of 15 requests of the revoked phone reached the core.

An unregistered node counted as stopped on ECONNREFUSED, which an ICMP port-unreachable error gives too. The fix of
journal 0543 had just copied that rule to `drain`. The first fix required a TCP reset: no ICMP error in the socket's error queue.

That left firewalls that answer with resets, as an expected failure showed.

## Second fix

No packet tells such a firewall from a closed port, so a reset is no longer evidence. An unregistered, silent node counts as stopped only if

- its admin address belongs to the command's own machine, and `bind()` finds no listener there; or
- the operator names it with `--stopped`; or
- for `drain`, it has written its exit marker after the request (journal 0622).

**Rejected.** Asking the other nodes whether they have a connection from it. That finds a node whose admin port alone is blocked, but not the
tester's zone, which was cut off from them too. Making proxies stop when they lose the stores would end the promise that the last zone keeps serving.

**Cost.** With a crashed node on another machine, `flow revoke`, `flow restore`, `exclude` and `drain` exit with status 1 unless `--stopped` names it. A switched-off host
always had that effect, and `--stopped` now covers it too. The revocation itself is stored and applied as before.

**Tests.** `test_node_behind_a_rejecting_firewall_does_not_count_as_stopped`, `test_node_behind_a_resetting_firewall_does_not_count_as_stopped`
and `test_remote_administrator.py`.

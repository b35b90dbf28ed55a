# A firewall made `flow revoke` take running nodes for stopped ones

Found by a tester (a model). A zone was cut off for longer than the lease, and its firewall rejected the administrator's
connections. The command exited 0, and 15 of 15 requests of the revoked phone reached the core.

An unregistered node counted as stopped on ECONNREFUSED, which an ICMP port-unreachable error gives too. The fix of
journal 0543 had just copied that rule to `drain`. Both now require a TCP reset: the socket's error queue must have no ICMP error.

A firewall that forges resets still looks like a closed port, and no packet tells them apart. Requiring an answer
from every node would close that, but would fail every revocation while one node is stopped. The manual names the limit, and a test shows it as an expected failure.

Cost: one more connection attempt for each stopped node.

Test: `test_node_behind_a_rejecting_firewall_does_not_count_as_stopped`.

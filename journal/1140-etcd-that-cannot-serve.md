# An etcd that answers but cannot serve

**Problem.** With a full quota, two gateways and three proxies were restarted in turn. One of six trunks returned, no new phone registered, and every node reported
`sigedge_control_connected 1`. A stopped etcd does no such harm.

**Cause.** Under an alarm, etcd refuses puts and lease grants, but still serves reads and watches, renews leases, and deletes the keys of expired ones. A watcher therefore sees
every departure and no return. The client counted any answer as a connection.

| Option | Verdict |
|---|---|
| Poll etcd's alarms, and suspend the grace periods | Covers only alarms, and only the member views. Enabled authentication fails in the same way without one. A starting proxy would still prefer etcd's shrunken list to its saved one. |
| Let each consumer ask whether etcd is writable | Four state machines would each gain a state. |
| **The client uses a member only while it accepts a write** | Chosen. Every caller sees a stopped etcd, so "no more harm" holds by construction. |

The probe is a transaction whose put is in a branch that is never taken. etcd checks both branches against its quota, alarms and permissions, and commits the entry through Raft, but makes no revision. It is a new
connection's first request, and replaces the idle read every 2 s. A node thus notices within 2 s, where a lease and its grace period take 15.

**Cost.** A probe takes etcd 1.3 ms of CPU time against 0.9 for the read (2,000 sequential requests, one member, a busy machine), and one log entry. During an alarm, each retry is a TLS handshake, up to about
three a second for each node and member. Commands cannot read a full etcd either; `status` quotes its refusal.

**A silent watch** is the remaining way to answer without serving: it can stall in etcd, or lose its entry in a firewall, while requests succeed. One that is silent for 30 s is now replaced. Since [1141](1141-refreshed-registrations.md),
a healthy watch is rarely silent for that long.

**Test.** `test_control_plane.py` repeats the report for a full quota, a corruption alarm, enabled authentication and a lost quorum. Release 0.4.0 fails the first three.
The unit test that required a client to stay connected to a full etcd now requires the opposite.

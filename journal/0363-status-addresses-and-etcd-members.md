# What `status` missed, public addresses and etcd members

**State.** Reporting failed writes is not enough: a node may have nothing to write until the revocation
that must not be lost. Each node therefore also replaces a small file every 5 s, by the same code.

**Missing nodes.** `status` skipped spares, and `exclude` makes a node a spare, so two stores and two etcd
members looked healthy. It now compares the partition map and the planned member count with the active nodes.

**Advertised addresses.** The manual's example advertised port 7400, which was etcd's.

| Option | Outcome |
|---|---|
| Require the listening port | Rejects port forwarding, and misses swapped addresses. |
| Require a handshake | Fails for ever behind a NAT without hairpinning. |
| **Handshake as far as the certificate** | The right proxy passes and another server fails. Silence is a warning, unless the port is another node's on that host. |

Each check counts as one failed handshake at the proxy, and is made only for an address that differs from
the plan's. The cause was that the operator had to write a port that the plan selects later. A host now has a
public IP address, and the plan adds the port.

**etcd members.** A member on a new host needs a certificate, the current member list, and a place in every
node's `control.endpoints`, none of which `etcdctl` provides. `add` and `drain` now make etcd's membership
match the plan, so an interrupted command can be repeated.

- The first version let `add control` take the first spare, as other roles do. That was the member just
  drained, whose host is gone or whose old data etcd refuses, and the command waited until its timeout.
- `initial-cluster-state=existing` cannot follow from the index: members that had all been replaced could then
  never found a cluster on empty disks. The plan marks a member as joining until it has been seen ready.
- Learners would protect the step from one member to two. They were not used, because a learner rejects most
  requests, so the endpoints would need a second update, and the usual step from two to three keeps its quorum.
- A replacement's index implied the wrong zone two times in three, for stores too. Hence `add --zone`.

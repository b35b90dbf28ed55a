# Revocations that hold

## Problem

`flow revoke` wrote one etcd key and reported success. A proxy without etcd kept serving the phone,
an empty etcd forgot it, another spelling of the identity matched nothing, and `restore` compared the
administrator's clock with cluster time.

## A proxy without etcd

| Option | Verdict |
|---|---|
| It stops serving | Puts etcd on the message path. |
| Only gateways check | Built, but not enough: a gateway knows the identity only of uplink messages, so the phone would still receive, and get flows. |
| `revoke` pushes to each node | Needs an authenticated port on proxies, and misses a proxy that is down and later starts without etcd. |
| **It fetches from the stores** | Chosen. A proxy that reaches no store can neither grant nor load a flow, so the dependency is not new. Records are signed, so the store need not be trusted. |

Because a starting proxy waits for etcd or a store, `revoke` can count a stopped node as safe.
"Stopped" needs both a refused connection and no registration: a firewall can cause the first
alone. So `revoke` takes up to 10 s just after a crash.

Nodes confirm with a digest of their records in a metric, set after the file is synced. An etcd
revision would be cheaper, but would also confirm a record whose signature the node had rejected.

## One certificate

A flow record had no room for a serial number: the identity takes the remaining bytes, and release
0.1.0 must open new records. The first design ended all flows of the identity and refused the serial
at the next handshake. But a proxy drops an invalid flow silently, so the customer's other devices
would be unreachable until they gave up on it. The record's 12-byte issuing epoch turned out to be
written and never read. It now holds a zero generation as a marker, the certificate's expiry, and a
31-bit hash of its serial number. A record of 0.1.0 has no hash, and ends if any certificate of its
identity is revoked.

## Identities

Flows, endpoint IDs and etcd keys keep the spelling that they had, so nothing stored changes. Only
the comparison is canonical. The user's letter case stays significant, as in RFC 3261: folding it
could revoke a different subscriber. Proxies do not know the gateways' `sip.identity_domain`, so the
command reads it from the plan and writes both forms.

# A proxy's policies in the simulator, and its shares per identity

## Policies

The simulator had its own copy of the grant rule (P1), of a proxy's start, registration and drain, and of the rule that starts a worker
and keeps it on the process's epoch. The copies had drifted: a simulated proxy skipped admission, and was ready without a write quorum.
They are now `FlowGranter`, `ProxyLifecycle` and `WorkerLifecycle`, which both programs run. TLS, the connection table and their timeouts
are still outside the simulator.

## Shares

Every limit of the first release was per flow, and a certificate may open 20 flows a second at each proxy. The identity is known only once
the record is read or the TLS handshake is over, so earlier pools are shared by source address.

| Pool | Rejected | Chosen |
|---|---|---|
| TCP streams | A share by source for unauthenticated streams: a neighbour behind the same NAT could use it up | Only a fresh, authentic datagram extends the timeout. Until then a stream gives way to any newer one; afterwards it counts against its identity |
| Flow table | One `FairPool`: growing its map of 250,000 identities would stall the worker | 16 pools, by hash |
| Datagram rate | A lookup by identity for each datagram: one more cache miss | The first flow of an identity has only its own limit; all later ones share a second |
| Replay floors | A count per identity: there are 12 floors per phone, of 8 bytes each | A limit on evictions by CLOSE. Without those, the share of the flow table bounds the floors |
| Load queue | A share by flow ID: one certificate has many | Bytes and reads by source |
| Handshake connections | Refusing a source over its share: a carrier NAT needs the whole table while it is free | Its excess is evicted first |

Limiting evictions exposed another fault. A closed flow that stayed resident, because it had been loaded twice, kept its address, so a
call to that phone waited for its timeout. A close now always removes the address.

**What remains.** A sender that can forge source addresses, and has many valid flow IDs, evades the load queue's share. That is a flood,
like one that fills the socket. Sixteen certificates that each cycle through their whole share of one worker's flows can fill its floor
table in a few hours; the result is a new epoch, which costs its phones a resync.

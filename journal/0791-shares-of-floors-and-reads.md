# Two holes in a proxy's shares

**Found by** the review of [0170](0170-proxy-policies-and-shares.md). Both had a unit test that was expected to fail; `identity_share_test.cc` has them now.

## Sixteen certificates forced a new epoch

Each flow that is evicted as idle leaves a replay floor, and nothing limited an identity's floors. A full table means a new epoch, and a resync for every phone of the proxy.

A floor cannot be refused at the eviction (I4), so the load is refused instead: an identity's floors and resident flows together have a share of the table, by the usual rule. With the
defaults it is 1,048,576, five times what a fleet with all 16,384 flows leaves. By arithmetic, filling the table now takes about 700 certificates.

| Option | Verdict |
|---|---|
| A count for every identity | More memory than the floors themselves |
| Counters by hash | A phone that collides with an attacker would be refused, which is worse than a resync |
| **Exact counts, from the time when an identity has 4 flows** | Chosen. With fewer, it leaves 3 floors per idle timeout, and evictions on CLOSE have their own limit |

**Cost.** An identity at its share gets no further flow on that worker until floors expire. A table that is half full leaves a fleet 65,536.

A tester (a model) found that the first version kept the counts when a new epoch erased the floors, so the identity stayed refused: `NewEpochReleasesTheShareOfFloors`.

## Forged sources evaded the load queue's share

Reads of records were shared by source address, which nothing has validated by then. The identity is in the record, so 0170 took this for unavoidable. But a forger needs valid flow IDs,
and the cluster chooses those. Three of their ten random bytes now hold a hash of the identity, XOR an HMAC of the other bytes, so that only a holder of the cluster key can link two IDs. One waiting
flow of each tag counts against its source, as before, and the others against the tag. A tag of 16 bits would have collided too often among 65,536 waiting loads.

The verification of an ID is unchanged, so releases accept each other's. An older ID has a random tag, and is shared by source alone.

**Cost.** One HMAC and one hash per handshake, and two HMACs per datagram that waits for a record; not measured. An ID has 56 random bits instead of 80, within one 2 s slot, shard and identity.

**No fix is possible** against an attacker who captures other phones' IDs and forges sources: before the read, its datagram differs in nothing from that phone's. That needs a position on the path, against
which availability is not promised.

The old test gave arbitrary IDs to the queue, and allowed one read before the other phone's. The new one has IDs from the real issuer, and allows one besides the read in progress.

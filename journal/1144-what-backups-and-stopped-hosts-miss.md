# Three things that a backup or a stopped host could not know

## The certificates of an excluded node

etcd rejects only serial numbers, and a plan from a backup lacks the later ones ([0936](0936-certificate-issued-after-a-backup.md)). Earlier attempts tried to record more, or to make etcd check something else
([0548](0548-unrecorded-certificates.md)).

Nothing needs recording if the serial numbers follow from the name. A node now has 128, a hash of its name and an index, and `exclude` lists them all. A renewal takes the next.

| Option | Verdict |
|---|---|
| One serial number for each name | Every renewal would repeat it, which RFC 5280 forbids and browsers can reject. |
| A counter, and list some values ahead | Incomplete after enough renewals. |
| 4,096 random indexes | etcd parses the list at each connection: about 140 kB for each excluded node. |
| **128 indexes in a cycle** | Chosen. Under 5 kB. |

**Cost.** A serial number repeats after 128 renewals, after a restoration, or by chance with `cert node`. The check of a reloaded certificate therefore also compares its expiry.
Certificates of earlier releases keep their random numbers, so `node-ca.issued` still records those. One that no plan recorded expires within a year, or with a rotation of the authority.

## A removed key that a node never held

The ring's files now have the fingerprints of removed and retired keys, as [0731](0731-restart-with-an-old-key-ring.md) proposed, and a node saves them. They are comments, so that `key remove` still works while nodes of 0.4.0 run.
A node that has loaded no ring since the removal has the same files as without it, and still accepts the backup.

## A node that was drained while it was stopped

[0730](0730-host-restarted-drained-nodes.md) rejected a signed record because `add --no-wait` could not withdraw it. It need not: the record has an activation count, which is a time, and ends only lower ones. Every `add` raises the count,
in any copy of the plan, without the cluster.

`cluster up` starts its nodes first, as it must without etcd, and stops a drained one once etcd answers. It reads the records once for each start, so it never stops a node that was added while it ran.

**Limits.** If a host's clock is behind by more than the time between the drain and the host's own `add`, its next start stops the node once, and says how to start it. A rebuilt etcd lacks the records.

**Tests.** The three expected failures pass unmarked. `test_revocation_list_has_the_certificates_that_were_replaced` required the list to equal the issued numbers; it now requires that it has them, one of them random, and no other node's.

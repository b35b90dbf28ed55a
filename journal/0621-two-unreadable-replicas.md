# Two stores with bad sectors waited for each other

Found by a tester (a model), as a regression of journal 0600. With lasting `EIO` on the table files of two stores, neither had
quarantined after 135 s, although the third had every record. Release 0.3.0 healed. Each required all its peers to be copyable.

Requiring only one copyable peer was rejected: a write needs two replicas, so the third may lack acknowledged records.
A sync already compares digests, which are in memory, and now also notes whether the peer matched all of this replica's.
After 90 failed reads, a store quarantines if for 10 s each partition has had such a copyable peer, and its degraded peers are up and
follow it in name order. The second store keeps its database until the first is complete, under the old rule. That order protects the
records that the comparison misses: those of the last 4 s before the sync, and later ones.

`status` said "no write quorum" while handshakes succeeded, because it counts ready stores. Its message now says so.

Cost: only time distinguishes an outage from a bad sector. An outage of two disks for over 90 s now rebuilds one intact database from
the third replica. Digests show equality, not inclusion, so if the first store lacks a record of an unreadable bucket, or the third lacks one of
its records, both still wait for an operator. So do three unreadable replicas, and one whose peer is down.

Tests: `test_two_replicas_with_permanent_read_errors_rebuild_from_the_third` and `UnreadableReplicaTest`.
In the tester's script both stores now rebuild, and 0 of 40 flows are lost.

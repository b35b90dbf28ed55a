# Two empty stores and a stale etcd admit a revoked phone

Found by a tester (a model). All three stores confirm a revocation while etcd and a proxy are down. Then every node stops, two stores lose their data and state
directories, and the third stays down. After the restart, that proxy granted the revoked phone 96 of 100 handshakes. It denied them about 1 s after the start of a gateway
that had the revocation. SIP delivery was not tested.

**Cause.** A store is up to date once any two of etcd and the other zones have answered. Each empty store has the answers of etcd and of the other empty store, and neither
has the revocation.

**Fix.** Two zones confirm each record, so any two zones that have kept their files have it. A store's file already said whether it had ever been up to date, and its reply now does too.
etcd stands in for a silent zone only if both stores' files were. That also closes the case that [0615](0615-two-stale-stores.md) left: one empty store, and one that was stopped.

A new cluster's stores are empty too, and may start without a zone. The administrator's plan tells the two apart, since it has every record that it signed, and a command copies them to etcd.
After a command has asked a store for its records, etcd therefore counts again. `cluster init` now asks.

**Wrong first version.** It never put the mark into the reply. The test with one empty store failed.

**Rejected.** Taking "etcd had no map" as the sign of a new cluster: a store can first reach etcd just after the map was written.

**Cost.** If one zone is down, a second has a new state directory, and no running store is up to date, no proxy starts until that zone returns or is declared lost, or `cluster init` runs.
The stores serve running proxies as before. `cluster init` can take 2 s longer with a silent store, and 5 s if none answers.

**Limit.** A state directory from a backup counts as kept, and a command vouches only for its own copy of the plan. [0623](0623-restart-without-etcd-and-one-zone.md) shows that no node can recognize a backup.
A tester (a model) showed it: `cluster init` from a plan that preceded the revocation let the phone in. Every reachable file then equals that of a cluster without the revocation.
[0930](0930-revocation-with-two-copies.md) closes this case for one lost or restored zone.

**Tests.** `test_revocation_holds_with_empty_stores_and_an_etcd_that_missed_it` and `test_new_cluster_serves_with_two_of_three_stores`.

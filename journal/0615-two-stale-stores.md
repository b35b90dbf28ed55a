# Two stores without a revocation declared each other up to date

Found by a tester (a model). One zone was stopped during `flow revoke`. After a stop of the whole site, it returned
with a second zone whose store had an empty disk. A proxy then delivered 15 of 15 requests of the revoked phone.

Any one store of another zone made a starting store up to date, which assumes that no disk is ever lost or restored.
Distrusting an empty disk would not cover a backup. A store now needs a peer that is up to date itself, or two
sources among the other zones and etcd. The reply says so with an extra name that earlier releases skip.

Cost: after a stop of all stores, no proxy starts while both etcd and a zone's stores are down.
Counting etcd leaves one case: it was down during the revocation, a zone was stopped, a second lost its disk, and the
third is down. Not counting it would keep the whole site down after a power failure that destroys a zone.

Test: `test_two_stores_that_lack_a_revocation_start_no_proxy`.

# A revocation was confirmed with too few copies

Found by a tester (a model); see [0745](0745-empty-stores-and-a-stale-etcd.md). etcd and one zone were stopped during `flow revoke`, which succeeded. A second zone's state directory was then
restored from a backup, or lost and replaced from a restored plan. With the third zone down, a starting proxy admitted the phone.

**Cause.** The quorums overlapped too little. Of four holders, etcd and three zones, the command wrote two and a starting store reads three. They share only one, so one lost copy sufficed.

**Fix.** The command succeeds only with three holders: etcd and two zones, or every zone. Any three that a store reads then include two with the revocation.
With two holders it still cuts the phone off on every running node, says so, and exits with status 1. The nodes behave as before, so an unconfirmed revocation can be lost as before.
`flow restore` is unchanged, because a lost restoration admits nobody. So is `exclude`: a restarted store trusts its own saved exclusions, so a third copy would not protect it.

**Rejected.** Reading all three zones. After a power failure that destroys a zone, no proxy would start. No node can recognize a backup ([0623](0623-restart-without-etcd-and-one-zone.md)).

**Cost.** While etcd and a zone's stores are both down, `flow revoke` exits with status 1 instead of 0, and must be repeated later.

**What remains.** Two lost copies: etcd missed the revocation, two zones are restored from backups or from a restored plan, and the third is down. Every reachable file then equals that of a cluster without the
revocation, so only waiting for the third zone would help.

**Tests.** `test_confirmed_revocation_survives_a_restored_state_directory`. It and `test_revocation_holds_with_empty_stores_and_an_etcd_that_missed_it` have the remaining case as expected failures.

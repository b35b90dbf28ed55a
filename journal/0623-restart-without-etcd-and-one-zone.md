# No proxy starts from two restarted zones without etcd (open)

Found by a tester (a model), as the cost of journal 0615. With etcd and one store down, the other two stores and a proxy restarted together.
Both stores were ready, but after 90 s the proxy still waited for revocations, and 20 of 20 flows were unusable. With release 0.3.0, none was.

The behaviour is kept, because serving a revoked phone is worse. Three rules were considered, and none was built:

- A timeout only delays the failure of journal 0615.
- Trusting two stores that both have a saved record file fails if one file is from a backup. It also fails if a store
  with an empty disk has saved its peer's outdated records and restarted.
- Saving "was up to date" fails too: the store that was stopped during a revocation has that mark, and so has a backup.

Nothing on the two disks distinguishes these cases from the tester's. The runbook wrongly said that nodes restart without etcd. It now
has the symptom and the remedy: start etcd or a store of the third zone.

**No rule can have both.** Take two histories of the zones A, B and C. In the first, nothing is revoked, and everything stops. In the second, A stops, B is backed up, `flow revoke`
is confirmed by B and C, everything stops, and B is restored from its backup. Then A, B and a proxy of A start. Their files and all messages between them are the same in both histories. A proxy
that serves in the first therefore serves a revoked phone in the second. Only etcd, C or the administrator knows the difference.

Cost: until then, no proxy that starts serves any phone. Proxies that kept running are unaffected.

Tests: `test_proxy_starts_from_two_restarted_zones`, an expected failure, and `test_waiting_proxy_starts_once_a_third_source_returns`.

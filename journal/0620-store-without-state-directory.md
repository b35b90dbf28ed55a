# A store without its state directory never learned of exclusions

Found by a tester (a model). While etcd was down, a store that had its database but an empty `state_directory` gave an
excluded proxy 10 of 10 flows, although both of its peers had the exclusion.

It looked for peers only in the saved map, or in a newer one that a peer offered. Its database's map was not older, so
none did. That map now names the peers too.

The store still served every node until a peer had answered, and for ever if its only peer had lost its directory too.

## Second fix

A store without saved records now neither syncs, returns nor stores a flow record until it is up to date (journal 0615). It still answers status requests and accepts
a map, because without etcd that is how it finds its peers. Until then its file has the name `incomplete`, so that a restart does not turn a peer's empty
answer into saved knowledge.

**Rejected.** The same wait for every starting store. Running proxies could then load no flow from the last surviving one.

**Regression.** A tester (a model) replaced the stores of two destroyed zones in the third. They waited for ever, because a store asked only other zones. It now asks its own zone
too. An up-to-date peer there suffices, since a running store confirms every record. Other answers from that zone count only once all other zones are lost
(`test_stores_of_two_lost_zones_are_replaced_in_the_third`).

**Limit.** A store that was stopped during an exclusion, or has a directory from a backup, accepts the node until a peer or etcd tells it
(expected failure: `test_store_with_outdated_state_refuses_an_excluded_proxy`).

**Cost.** A store with a new state directory is unready while etcd and one zone are down, unless its running peer is up to date.

**Tests.** `test_store_without_a_state_directory_fetches_exclusions_from_its_peers`, `test_store_without_its_state_waits_for_exclusions`
and `StoreWithoutExclusionsNeitherReturnsNorStoresRecords`.

## Failed attempt at the limit

We then built the rejected rule, so that every starting store waits. Two restarted stores stayed unready while etcd and the third zone were down, which failed four tests of
`test_etcd_outage.py`, and would end takeovers and handshakes in that outage. The limit's test still failed, because a waiting store accepts connections. The change was undone.

No rule can have both. A store that restarts without etcd and peers has the same files whether or not an exclusion happened while it was stopped, and the excluded node does not tell
it. If it serves that node in one history, it does so in the other.

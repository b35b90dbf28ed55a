# A store without its state directory never learned of exclusions

Found by a tester (a model). While etcd was down, a store that had its database but an empty `state_directory` gave an
excluded proxy 10 of 10 flows, although both of its peers had the exclusion.

It looked for peers only in the saved map, or in a newer one that a peer offered. Its database's map was not older, so
none did. That map now names the peers too.

The store still accepts connections before a peer has answered. Refusing them until it is up to date would stop running
proxies from loading flows from the last surviving store. There is no cost.

Test: `test_store_without_a_state_directory_fetches_exclusions_from_its_peers`.

# `add store:N` failed for a draining store

A lead from a tester (a model), confirmed by a test. If the destination of a drain failed, the operator could not keep the draining store: `add` said that it
"repeats the name or address" of itself. The same command works once the drain has finished.

**Cause.** `add_store()` recognised a store of the map only if its state was equal too.

**Fix.** The store becomes active again, and the moves from it are cancelled, as those to a draining store already were. A lost store is refused until it has left the map, because
its peers no longer wait for its data. With a changed address, `add` used to succeed while the store continued to leave the map; the same rules now apply there.

A `drain` that was still waiting would have taken the end of the moves for success, and stopped an active store. It now requires that the store has left the map.

**Cost.** After changing the address of a draining store, repeat `drain`.

**Tests.** `test_add_cancels_the_drain_of_a_store` and `CancelledDrainsNeitherLoseNorDenyAcknowledgedRecords`.

# Clients ignored the network's return during their backoff

**Found by** a tester (a model) on 0.3.0.

**How it showed.** A C client that was opened offline connected 10.6 to 19.5 s after it got an address. A Python client whose flow had expired took 41 to 46 s after
`notify_network_change`. Sends failed meanwhile.

**Cause.** Both treated a network change as an event of a *flow*. C created its netlink monitor at the first connection, and Python notified only existing flows.

**Fix.** The C client and the agent create the monitor when they open, for the first proxy address. In Python, the notification cancels the current handshake
or delay and resets the backoff, as in C.

**Cost.** The monitor's two descriptors are opened earlier.

**Tests.** The first two of `test_reconnection.py`. They wait for seven failures, after which the backoff exceeds 12 s, and require a handshake before that.

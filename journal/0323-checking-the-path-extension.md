# Checking the path extension twice more

## A model of I13

`model/gateway_name.pml` lets each datagram find any set of gateways at its proxy, which covers every partition without
modelling one. It is separate from `takeover.pml`, because it needs only that model's conclusion: a datagram is accepted
once. It has 737 states with two fragments, and 559,697 with four.

Writing it exposed a hole in the first design, which the checker confirmed. A single copy has quorum 1, so its diversion
is an ordinary delivery, and the other gateway sends a partial ACK when its fragments are reordered. The repair has
quorum 0, but reaches the named gateway if the proxy has regained it. Both deliver, with no timeout. It needs reordering
and a trunk that returns within a round trip. A single copy now waits for its timeout instead of being repaired.
Marking such diversions on the trunk would have kept the fast repair, for a case that the default settings rarely reach.

## The Python client

Its route logic was replaced by following protocol.md, without reading `src/client/path_*`. That found one wrong field
width, and these rules, which were changed or which Python varies:

| As written | Consequence |
|---|---|
| A discovery goes to the next configured address | With three dead routes among four addresses, up to three search cycles find nothing |
| A RESYNC leads to a keepalive only on an active route | A discovered route is last, and waits two rounds for the dead ones to fail |
| Any ROUTE_ALERT makes its route need validation | Two proxies that report each other in their replies empty the budget in every round |
| A round probes the unused routes before an active one | The second active route is never probed |

The integration tests passed at once, although the first version never sent a second copy: no test of them times a
takeover below one retransmission. The unit tests in `clients/python/tests/test_paths.py` found that. The test with a
130 s outage found that a flow which recovered between two admission checks was still replaced.

The dissector shows only cleartext, and the extension is all inside the ciphertext, so it did not change.

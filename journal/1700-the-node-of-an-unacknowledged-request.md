# 1700: The node of an unacknowledged request

**Problem** ([0519](0519-requests-on-two-core-nodes.md), [1462](1462-batches-and-segments.md)). A gateway writes a request to a core node, the node relays it, and both die before the acknowledgement has left. The phone's retransmission then reaches a second node.
That window is about 1 ms on an idle machine. `calls/small/zone-loss` sends 2.5 INVITEs a second through the lost gateway to the lost node, and its test allows none on two nodes, so it should fail in 0.25% of its runs, and in 1% with a window of 4 ms.

Choosing the same node in every gateway does not help: they already do, and that node is dead.

| Option | Verdict |
|---|---|
| [The next gateway uses the node that it would have selected at the time of submission](alternatives/1700-earlier-selection-on-e8dae1a2.patch), and answers 504 if that has failed | Built, and measured below |
| Before it writes, a gateway tells the phone or another gateway its choice | Loses only requests that were about to be written. But each request would need another message, and wait until that has left the machine. Not built |
| A phone's node is never in its gateway's zone | Loses nothing. But gateways would need the nodes' zones, and a node that follows the gateway changes at every failover, which a failure's ACK and older clients do not survive. Not built |
| Poll for the core's TCP acknowledgement at once | It comes only once the core has read the request |

## The earlier selection

The pool kept 10 s of each node's states, and a proxy marked a retransmission that it gave to another gateway than the named one. No further message was needed, and the unit tests' cases executed once. In 1,500 seeds of the simulator:

| | Requests on two nodes | Requests that no node got, and that were answered with 504 |
|---|---|---|
| Without it | 171 | 0 |
| With it | 133 | 213 |

It loses more than five requests for each double execution that it prevents, because most such retransmissions never reached the first gateway: they were sent after its failure, or lost. P2 promises those, and the simulator's check of P5 failed in 8 of 200 seeds.
We did not trace the 133. A repetition that is a new message, and two sides of a partition that select differently, are beyond this rule.

For an INVITE the trade is worse still. A callee's client absorbs the second one, so today that call succeeds, and with the rule it fails.

**The known issue stays.**

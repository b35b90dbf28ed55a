# A SIP retransmission that followed a new offer

## Problem

Once in 11 runs of `calls/small/core-faults`, two core nodes forwarded one INVITE, although no gateway had failed. Eight
traced runs passed, and the failed run's logs were gone.

We suspected the forwarding after a lost connection (0321) and detours. Reading cleared both: each sends a copy to the
node in the gateway's record. So the copy had passed a gateway without the record. A SIP retransmission is a new message
of the flow, and named whichever gateway was offered first at that time:

1. A phone gets its offer within 3 s of the gateways' start, when only the earliest has joined.
2. Its INVITE passes that gateway, to a node that has just hung.
3. It gets a new offer. Its retransmission passes its best gateway, which has meanwhile given up the node.
4. The node resumes, and forwards the first copy.

Any gateway that joins or returns does the same, so every rolling upgrade was exposed.

## Options

| Option | Verdict |
|---|---|
| A resuming node discards its input | Only for our own core, and it loses responses too. |
| The gateway sends 100 for a hung node | Ends the retransmissions on which 0321 relies. |
| A phone changes its gateway only when idle | A PBX would never return to its best gateway. |
| **An equal message names the same gateway, unless the offers exclude it** | Chosen. It needs no SIP parser and no new frame. |

Only the last was built. An offer has three gateways, so a full one excludes none; a proxy then diverts the message if the
gateway is gone.

## Figures

With 600 phones, 40 calls/s and the pause at 2 s, many phones still have their first offer. Of about 400 calls, 6, 4, 8 and
1 executed twice before the change, and none in three runs after it. The last six runs alternated.
`test_retransmission_does_not_follow_the_phone_to_a_returning_gateway` forces the sequence.

Phones of 0.2.0 name no gateway, so a joining gateway can still take their retransmission. So can a drain, for any phone.
Both matter only if the phone's core node changes in the same seconds.

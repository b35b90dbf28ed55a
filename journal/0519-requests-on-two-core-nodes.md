# Requests executed on two core nodes

**Found by** a tester (a model): with a gateway and a core node killed together, 6, 0 and 1 of 18 INFOs in a dialog executed on two nodes. The manual admitted that only outside
dialogs. Entries 0303, 0311, 0346, 0390 and 0430 have the other cases.

**Cause.** The phone repeats an unanswered request. Only the gateway that carried it knew its node, and another selected whichever was best at that time. A BYE, REGISTER or OPTIONS
followed the selection even at the same gateway, for example when a dialog's own node returned.

## Options

| Option | Verdict |
|---|---|
| A repetition states its age, and a gateway remembers its earlier selections | The first design; not built. A new gateway has no history, and the two sides of a cut have different ones |
| A repetition may pass only the first gateway | Loses every response that a dying gateway holds |
| Gateways share their records | A write to another zone for each request, which a cut would stop |
| **The acknowledgement names the node, and the phone returns that name** | Chosen. The phone is the only party that survives all of these faults |

## Fix

| Case | Now |
|---|---|
| Gateway and node fail, or a cut starts or ends, after the acknowledgement | A CORE_NODE frame follows the ACK. The clients add `Sigedge-Node` to an equal message, whoever repeats it. Every gateway sends that to the named node, on a detour if necessary, or nowhere |
| A drain | The same. The acknowledgement may have been lost, so a drain also waits while a request under 32 s old lacks its final response |
| A BYE, REGISTER or OPTIONS whose node is no longer the best | Stays there while it answers probes |
| A BYE that waits in a paused node | **Open.** The gateway sends it elsewhere after 3 s, and the resumed node relays it too. Discarding it there lost BYEs, and was undone (0750) |

**Congestion.** One run of `network-surge-10x-messages` before the change had 264 second copies among 32,026 messages. The scenario's limit applies to the proxies' trunks too, and each proxy
reset a silent trunk 6 or 7 times. To a proxy that is a gateway's failure, so it diverts the retransmission of a message whose acknowledgement was lost. We infer that from the logs, and
traced no single message. Such a copy has the same branch and goes to the same node, where it is a retransmission. It is the case below without a change of node, and it remains.

## What cannot be avoided

**No acknowledgement reached the phone.** Take two histories. In one, gateway G is lost just before it writes a request. In the other, it is lost just after, before any acknowledgement arrives.
The phone and every other gateway receive the same in both, so they act alike. If they drop the retransmission, the first history loses a message although a gateway and a node work, which P2
forbids. So they forward it, and the second history has two copies. They execute twice only if the second gateway selects another node. It cannot ask G, and it cannot compute G's choice,
which depended on G's own links and on when G got the message. Even where it could guess, the guessed node may be dead, and waiting for it loses the first history's request again.

**A BYE's node stops answering before its response.** It may or may not have relayed the BYE, and no survivor can tell. An established call must survive a node's failure, so another node gets
the BYE. Its receiver answers a second one with 481. REGISTER and OPTIONS are alike.

## Cost

- An acknowledged request whose node and gateway die now times out, also if the node had not read it. That was already so if the gateway survived.
- Each request's ACK has 7 more bytes. An application that writes `Sigedge-Node` itself selects a node, or loses its request.
- A drain can take 32 s longer. Clients of 0.3.0 and older skip the frame, and keep the old behaviour.

A tester found that the header at first counted against two limits: 1,024 headers at the gateway, and 65,536 bytes in the Python client. It no longer does. The same tester saw another node's 481 for the copy of a CANCEL whose own node was cut off. A gateway now drops that.

Another tester's idle gateway drained for 33 s. With a UDP core, one worker gets all responses, so the others' requests stayed unanswered in their records. It now tells the request's worker, at the cost of a
second parse and a task for each such response (`test_gateway.py`).

## Tests

`request_node_test.cc` has the end of a cut, a detour, a removed node, a drain, the copies of congestion, and the remaining case as an expected failure. `test_gateway_failover.py` runs agent, C library
and Python client; its first two cases were expected failures before. Its BYE case required a scripted node that resumes not to read its socket, which no gateway can bring about. `test_kamailio_pauses.py`
replaces it, as an expected failure. Fix 33559ee (0402) has `DropsDetourThatReturnsToWorkerWithStalledCopy`.

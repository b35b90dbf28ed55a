# CANCELs that an overload outlasts

**Found by** the scenarios of [0312](0312-gateway-admission.md), and `test_call_overload_leaves_no_phone_ringing`, in which a gateway has 1% of a core for 30 s.

**Trace.** That run left 40 callees ringing, although its generator lagged. The worker handled about 200 of 5,000 messages a second, so the messages of calls that it had already admitted exceeded its capacity.
It missed heartbeats, the proxies reset its trunks, and for ten seconds in succession it forwarded nothing to the core. We had blamed the connection that Kamailio closes, but tm repeats a CANCEL on the next one.
The gateway was in effect down for as long as anybody repeats a CANCEL, and after that nothing told the callee. We did not follow a single CANCEL. A callee whose own link is down that long has the same fault.

**Fix.** No queue can prevent this, so the callee recovers. It already asks its core node every 10 s whether the call exists ([0431](0431-callees-of-a-failed-core-node.md)), but a running node never denied that.
The query's To tag is now the node's Via branch. The node remembers each branch that it cancels, until a 487 or for 200 s, and answers `call-cancelled`. That is certain, so it needs no second report.
A key by call would have needed no change of the clients, but the CANCEL of one device's branch would have stopped the others.

**That was half of it:** two runs still left 11 and 1 callees ringing. The one had rung, but its call went to voicemail, so no provisional response had reached the core. tm ends such a branch without a CANCEL. The node therefore also
remembers each INVITE until a phone responds, and reports it as cancelled once the callee has rung for 30 s. The next five runs left none, although the generator lagged in four. **Cost:** a table entry for 200 s for each INVITE to which no phone responds.

**What remains.** It needs a new client and the new Kamailio configuration. If the caller's CANCEL never reaches the core, the callee rings until the core's own timeout of 60 s.
We have no script of the tester's (a model's) 8 lost uplink CANCELs, and did not reproduce them.

**Tests.** `test_call_endings.py` pauses the callee's agent for 75 s, and fails without the fix. `test_callee_stops_ringing_when_its_core_node_has_cancelled_the_branch` covers each client.

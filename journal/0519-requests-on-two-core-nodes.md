# Requests execute on two core nodes (open)

**Found by** a tester (a model): with a gateway and a core node killed together, 6, 0 and 1 of 18 INFOs in a dialog executed on two nodes. The manual admitted that only outside
dialogs. Entries 0303, 0311, 0346, 0390 and 0430 have the other cases.

**Cause.** The phone repeats an unanswered request. The gateway that carried it would keep it on the dead node until it times out. Another gateway has no record, and selects a live node.

**What cannot be avoided.** Take two histories. In one, a zone dies just before its gateway writes a request. In the other, it dies just after its node has executed it, and before the
acknowledgement leaves. The phone and all survivors see the same in both. Forwarding the retransmission executes the second twice, and refusing it loses the first, which P2 forbids.
A paused node is the same: nobody can tell whether it will read the BYE in its socket.

**What could be avoided.** In the tester's case the phone did have an acknowledgement. It could mark its repetitions with their age, in a `Sigedge-` header, which old gateways remove. A gateway
would then keep a marked request on the node that was selected at that time. That needs all clients and a history of the pool, and trades the duplicate for a timeout. There was no time to try it.

**Done.** The manual names the case. `test_double_execution.py` shows it, in and outside a dialog, and the second BYE, as expected failures. The duplicates at the end of a zone's cut, in
congestion and in a drain were not examined, and have no test of their own.

Fix 33559ee (0402) now has a test, `DropsDetourThatReturnsToWorkerWithStalledCopy`.

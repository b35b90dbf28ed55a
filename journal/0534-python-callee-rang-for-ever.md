# A Python callee rang for ever after its core node died

**Found by** a tester (a model) on 0.3.0.

**How it showed.** The node of a ringing call was killed. The agent and the C library delivered a CANCEL after 13 s, and Python none in 45 s.

**Cause.** The query for a ringing call's node existed only in C++, and its test used only the agent.

**Fix.** `ringing_monitor.py` has the same rules. Python also kept the record of a CANCEL for only 74 s, so the core's own CANCEL could have been delivered
after the local one. It now keeps it as long as C++ does.

**Cost.** One OPTIONS every 10 s for each ringing call.

**Test.** `test_client_rules.py::test_callee_stops_ringing_when_its_core_node_has_lost_the_call` runs for every kind of client. On 0.3.0, only Python fails it.

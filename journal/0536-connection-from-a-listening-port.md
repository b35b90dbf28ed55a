# The agent reset a TCP phone that connects from its listening port

**Found by** a tester (a model) on 0.3.0.

**How it showed.** The phone closed its connection, and the agent connected to its Contact for the next request. Every later connection of the phone from that port was reset.

**Cause.** The transport layer kept one connection per remote address, and refused a second.

**Fix.** The key is the address and the direction. The agent reads both connections, sends on the accepted one, and forgets the phone only when both have closed. A
second *accepted* connection from one address replaces the first, which the kernel must have ended. Gateways use the same code.

**Cost.** None.

**Test.** `test_agent_reachability.py::test_tcp_phone_connects_from_the_port_to_which_the_agent_is_connected` fails on 0.3.0.

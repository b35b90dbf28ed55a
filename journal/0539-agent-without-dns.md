# An agent exited if its proxy's name did not resolve

**Found by** a tester (a model) on 0.3.0.

**How it showed.** An agent that started 3 s before DNS worked exited with status 1, and nothing restarted it.

**Cause.** It shared `sigedge_open`'s rule, under which an application gets the error and retries. A client also required an address from its construction on.

**Fix.** A client without an address starts no handshake. The agent logs the error once, opens its sockets, is not ready, and resolves the names every second in the
background. `sigedge_open` still fails, as documented.

**Cost.** A misspelled name now shows in the log and in `/ready`, and not in the exit status.

**Test.** `test_reconnection.py::test_agent_waits_until_its_proxy_name_resolves` fails on 0.3.0.

# The agent gave up a pushed call before the app could wake

**Found by** a developer (a model) who was fixing the core's half of bug 28.

**How it showed.** The agent answered 480 after 5 s of silence, or at once if the app's port refused the connection. The core could not retry, because the agent answers every copy with that response.

**Cause.** The agent's timeouts assumed a running phone.

**Fix.** For a new call to a Contact with `pn-prid`, the transaction lasts 20 s. On UDP it retransmits every second. A failed delivery is repeated after 0.5 s, to whichever socket the phone then has. A CANCEL
ends the repetitions, so an app that wakes later does not ring.

**Cost.** A call to an app that never wakes fails after 20 s. A call that was written to a TCP connection is not repeated if the app then closes that unread.

**Tests.** `test_agent_reachability.py::test_pushed_call_waits_for_an_app_that_has_closed_its_sockets` fails on 0.3.0. Two cases of `AgentTransactionTest` have the timers.

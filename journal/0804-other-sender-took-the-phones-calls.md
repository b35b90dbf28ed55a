# One request from another program took a phone's calls

**Found by** a tester (a model). After an agent restart, an operator checked the path with `sip-options`, which then exited. The next 6 of 6 calls went to its closed port.

**Cause.** A target that matched no known socket went to the latest sender, although its authenticated Contact named the phone's own port.

**Fix.** That Contact now outranks the UDP sockets of the same host that have not registered.

**Rejected:** always preferring the Contact. A phone that has moved and registered must get the requests of its old dialogs, and a TCP phone's Contact often names a closed port.

**Test.** `test_only_a_register_replaces_the_contact_after_an_agent_restart[OPTIONS]` failed before.

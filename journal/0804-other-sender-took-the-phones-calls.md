# One request from another program took a phone's calls

**Found by** a tester (a model). After an agent restart, an operator checked the path with `sip-options`, which then exited. The next 6 of 6 calls went to its closed port.

**Cause.** A target that matched no known socket went to the latest sender, although its authenticated Contact named the phone's own port.

**First fix.** The Contact outranked the UDP sockets of its own IP address that had not registered. A second tester (a model) broke it both ways: a phone with a translated port lost 6 of 6 calls although it had sent an INFO,
and the bug remained for a Contact with a LAN address or a host name.

**Fix.** The evidence now belongs to the socket: one that has sent only OPTIONS on UDP ranks last. What remains is a guess in two cases after a restart, which the agent cannot tell apart from their opposites: a tool that sends another method still gets the calls, and
a phone whose Contact has a wrong port is no longer found through its OPTIONS.

**Rejected:** always preferring the Contact. A phone that has moved and registered must get the requests of its old dialogs, and a TCP phone's Contact often names a closed port.

**Test.** The OPTIONS cases of `test_only_a_probe_leaves_the_contact_in_use_after_a_restart`.

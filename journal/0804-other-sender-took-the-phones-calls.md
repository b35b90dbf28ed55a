# One request from another program took a phone's calls

**Found by** a tester (a model). After an agent restart, an operator checked the path with `sip-options`, which then exited. The next 6 of 6 calls went to its closed port.

**Cause.** A target that matched no known socket went to the latest sender, although its authenticated Contact named the phone's own port.

**First fix.** The Contact outranked the UDP sockets of its own IP address that had not registered. A second tester (a model) broke it both ways: a phone with a translated port lost 6 of 6 calls although it had sent an INFO,
and the bug remained for a Contact with a LAN address or a host name.

**Second fix.** The evidence belonged to the socket: one that had sent only OPTIONS on UDP ranked last. A third tester (a model) showed that this loses a phone with a translated port whose keepalives are OPTIONS.

**Fix.** Only a socket with a single OPTIONS transaction ranks last. That is still a guess: a tool that sends more gets the calls, and such a phone is found only by its second keepalive after the restart.

**Test.** The OPTIONS cases of `test_only_a_probe_leaves_the_contact_in_use_after_a_restart`.

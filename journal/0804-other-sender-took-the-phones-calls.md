# One request from another program took a phone's calls

**Found by** a tester (a model). After an agent restart, an operator checked the path with `sip-options`, which then exited. The next 6 of 6 calls went to its closed port.

**Cause.** A target that matched no known socket went to the latest sender, although its authenticated Contact named the phone's own port.

**First fix.** The Contact outranked the UDP sockets of its own IP address that had not registered. A second tester (a model) broke it both ways: a phone with a translated port lost 6 of 6 calls although it had sent an INFO,
and the bug remained for a Contact with a LAN address or a host name.

**Second fix.** The evidence belonged to the socket: one that had sent only OPTIONS on UDP ranked last. A third tester (a model) showed that this loses a phone with a translated port whose keepalives are OPTIONS.

**Third fix.** Only a socket with a single OPTIONS transaction ranked last. Such a phone was then found only by its second keepalive after the restart, where 0.3.0 needed one.

**Fix.** No header distinguishes the two cases, but a response does. The ranking stays, and that socket also gets the request's retransmissions. Once it rings or answers a call, it is a phone's socket.

At first, any response counted. A fourth tester (a model) showed that a monitor's 405 then failed a slow phone's request, and gave the monitor all later calls. The copy now has a parameter in its Via, and the agent drops a refusal of it.
So a translated phone that refuses a request without ringing still causes 480 until its second keepalive. `test_tool_that_answers_a_retransmission_does_not_replace_the_phone` covers the monitor.

**Cost.** Such a phone gets its first request 0.5 s late. A tool that keeps its socket open sees the requests to which the phone does not respond within 0.5 s. A tool that sends two OPTIONS from one socket still gets the calls, as in 0.3.0.

**Test.** The OPTIONS cases of `test_only_a_probe_leaves_the_contact_in_use_after_a_restart`, and `test_one_options_locates_a_phone_with_a_translated_port_after_a_restart`.

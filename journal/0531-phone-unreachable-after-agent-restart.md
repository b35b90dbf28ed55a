# After an agent's restart, a UDP phone got no calls

**Found by** a tester (a model) on 0.3.0.

**How it showed.** Calls got 480 for five of six forms of Contact host: a LAN address, a STUN address, `localhost`, a host name and `*.invalid`.
The phone's keepalives did not help. Only 127.0.0.1 worked, which is what every test had used.

**Cause.** The agent keeps its phone's sockets in memory. Without one, it sent only to a Contact with the literal address of an allowed phone.
CRLF, STUN and OPTIONS keepalives were answered before their source was noted.

**Fix.** Without a known socket, the agent takes the first of these:

1. The Contact, if it is an allowed address or `localhost`.
2. The source of the latest keepalive. It ranks below any socket that has sent SIP, so a monitoring program does not take a known phone's calls.
3. The Contact's port on the agent's own address, if `phone_ips` is empty. The alias authenticates that port. It is a guess if a NAT has changed it.

Another tester found the same without a restart: a TCP phone replaced its connection and sent only keepalives. The first version of this fix missed such a phone if it sent only
CRLF, or if its Contact had the old connection's source port. An accepted connection now counts as a keepalive, and comes first for a Contact that names TCP.

The first tester proposed to put the source address into the Contact. That was not built: a registrar would see a new binding whenever the source
port changes, and a logout from a new port would not match the old one.

**Cost.** None measured.

**What remains.** A phone whose Contact has a host name, and which sends no keepalive, gets 480 until it sends something. Nothing authenticates that port,
so any caller could otherwise aim SIP at any local port. An alias for names would close this, but changes the Contacts of registered phones.

**Test.** `test_agent_reachability.py::test_udp_phone_gets_requests_after_an_agent_restart`. Five cases fail on 0.3.0; the sixth is the expected failure.
`test_tcp_phone_gets_requests_on_a_new_connection_before_it_sends` has the TCP cases.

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

**Test.** `test_agent_reachability.py::test_udp_phone_gets_requests_after_an_agent_restart`. Five cases fail on 0.3.0.
`test_tcp_phone_gets_requests_on_a_new_connection_before_it_sends` has the TCP cases.

## Host names

A phone whose Contact has a host name, and which sends no keepalive, still got 480. Nothing authenticated that port, so any caller could have aimed SIP at any local port.
An alias or a URI parameter in REGISTER would change the Contacts of registered phones, and a registrar that compares text would keep both.

**Fix.** The gateway puts a MAC of the name and port into the Path, and marks its Via if a request's target matches. In a dialog, where the Contact may change, the agent adds
its own label as a URI parameter. It then uses that port as in step 3, or on the only entry of `phone_ips`.

**Cost.** 16 bytes in such a Path, and 29 in such a Contact.

**What remains.** The agent resolves no name, so with several `phone_ips` it cannot know the host. A name under `.invalid` has no meaningful port.

**Tests.** The sixth case above was an expected failure. `test_restarted_agent_uses_only_the_port_that_its_phone_named` also checks that another port gets nothing.

# An idle local connection got a listening phone's calls

**Found by** a tester (a model) that tried to break the fix of entry 0531. No release had it.

**How it showed.** After an agent's restart, another local program connected to it and sent nothing. Calls for the phone, which listened on its Contact, got 480.

**Cause.** To reach a phone whose Contact names the source port of a closed connection, the agent ranked any accepted connection above the Contact. It cannot tell the two kinds of Contact apart without connecting.

**Fix.** It connects to the Contact first, and uses the accepted connection only if that fails.

**Cost.** One failed connection attempt per request for a phone that does not listen, until it sends a message.

**Tests.** `test_idle_connection_gets_no_request_for_a_listening_phone`. `test_tcp_phone_gets_requests_on_a_new_connection_before_it_sends` covers the other kind.

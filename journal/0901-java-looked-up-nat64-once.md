# Java looked up the NAT64 prefix only once

**Found by** a tester (a model). A phone moved to an IPv6-only network whose DNS worked 1 s later. Java was unreachable for 62 to 75 s in 6 of 6 runs, and the agent for 2 s.

**Cause.** A session asks for a lookup at the change, and next after a failed handshake, which follows 60 s of silence. It never learns that a send failed. The Linux driver does, and repeats the lookup. The Java driver did not.

**Fix.** The Java driver reports `RESOLVE_NAMES` after a failed IPv4 send or connect, at most once a second. An application that drives a session itself owns the sockets, so `sigedge.h` tells it to do the same.
Repeating the event in the session was rejected: it would cause lookups in every outage, in every client.

**Cost.** An offline phone's listener gets up to one such event a second while the client sends.

**Test.** `test_java_client_repeats_lookups_while_ipv4_has_no_route` failed without the fix. The tester's six phones are unreachable for 3.0 to 3.6 s.

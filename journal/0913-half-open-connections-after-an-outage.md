# Requests were lost on half-open connections after an outage

**Found by** a tester (a model). After 4 of 9 outages of a core node's network that lasted 6 to 8 s, one or two INFOs never arrived, although they were sent seconds after its end.

**Cause.** Kamailio's keepalives had closed its side of an idle connection. The gateway's own began only after 30 s, and each of its probes tests one of 12 connections. So a request met the reset, and may not be sent twice.

**Fix.** A connection that the transport opens now has the keepalives of an accepted one: after 4 s, and then every second. It is thus replaced within about 1 s of the outage's end.

**Cost.** Two segments every 4 s for each idle connection. One that has no contact for 10 s is closed, instead of after 60 s.

**Test.** `test_gateway_replaces_connections_that_the_core_has_closed_silently`.

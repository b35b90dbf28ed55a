# A pushed call was lost with the app's old connection

**Found by** reading, in search of the untraced failure in [0700](0700-tests-on-busy-cpus.md).

**How it showed.** A suspended app's kernel keeps its TCP connection to the agent open, and acknowledges the INVITE. The app wakes, discards that connection unread and opens another. It never rang.

**Cause.** On TCP, the agent repeated a pushed INVITE only after a connection had been refused.

**Fix.** It now also repeats it when a connection closes before the app has responded. A half-open connection closes within 10 s, through TCP's keepalives. A second request no longer postpones a
retransmission that is already scheduled, so frequent closes cannot starve it.

**Rejected:** repeating every second, as on UDP. A suspended app would find 20 copies in its socket, and a SIP stack forgets a rejected INVITE at once on a reliable transport.

**A regression.** The first version reacted to any connection, on the guess that an unrelated close is rare. A tester (a model) ran a TCP health check each second, and the app got five copies. Only a connection that has carried an INVITE counts now.

**Not proven** to be the failure of 0700. Its log fits a connection that something had accepted on the app's old port, but that listener was never identified.

**Test.** `test_pushed_call_reaches_an_app_that_discards_its_old_connection` failed before.

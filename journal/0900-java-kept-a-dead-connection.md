# Java kept a dead TCP connection

**Found by** a tester (a model). With UDP blocked, a firewall dropped the state of an idle phone's connections. Java was unreachable for 30 s in 3 of 5 runs, and the agent and C for 4 s.
If only the standby's connection had died, a later takeover took 63 to 119 s in 3 of 8 runs.

**Cause.** The binding imitated TCP_USER_TIMEOUT with a check that runs only on a later write, and only while no route answers.

**Fix.** The JNI function that finds the socket for TCP_MAXSEG (journal 0701) now runs for every connection, and sets TCP_USER_TIMEOUT too. The imitation stays for systems without that option.

**Cost.** One `getsockname` for each lower descriptor, now for every connection. Java also inherits the other clients' behaviour in radio gaps, which a second tester reported as a regression:
after a gap of 25 s, 10 of 24 phones were unreachable for 5 to 25 s, and none before. The fix stays, because the old bug lasted up to 2 minutes. See [0905](0905-two-gaps-on-tcp.md).

**Test.** `test_dead_standby_connection_is_replaced`. Its first version allowed 75 s, and passed without the fix, after about 65 s. I had assumed that only the kernel would end the connection, after 15 minutes.
It now allows 40 s; with the fix it takes 15 s. The tester's five Java phones are unreachable for 3.2 to 4.0 s.

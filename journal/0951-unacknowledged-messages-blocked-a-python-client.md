# Messages for a failed core node blocked a Python client

**Found by** a tester (a model), who followed an earlier tester's lead: 25 calls that rang at one client stopped 28 s after their core node's failure, instead of within 20 s.

**How it showed.** 20 calls rang at a client when their core node was killed. The application answered each CANCEL with 487. For the next 30 s, its emergency calls through the healthy node
waited up to 10 s; 17 of 57 took over 5 s. The agent and the Java client had no delay.

**Cause.** A gateway does not acknowledge a response that it cannot pass to its node. The client allowed 16 pending messages, so 16 such responses blocked everything for their lifetime of 10 s.

**Fix.** A message counts against the 16 only until its first timeout. The limit that protects the gateway's reassembly is now counted in bytes: 1 MiB, as before. While more than 16 messages are pending,
retransmissions need the credit that the protocol prescribes, as in the C++ client.

**Result.** With 25 calls, the last CANCEL came after 22 to 24 s, and now after 14 s. With 20, 25 or 80 calls, no emergency call waits 1 s.

**Rejected.** A limit in bytes alone would let an application send a burst of 900 small messages, which the window of 16 has so far paced.

**Cost.** During an outage, the client makes 16 first transmissions per timeout, where it made 16 in 10 s.

**Tests.** `test_unacknowledged_messages_do_not_block_others` and the two tests after it in `test_paths.py`.

# Messages for a failed core node blocked a Python client

**Found by** a tester (a model), who followed an earlier tester's lead: 25 calls that rang at one client stopped 28 s after their core node's failure, instead of within 20 s.

**How it showed.** 20 calls rang at a client when their core node was killed. The application answered each CANCEL with 487. For the next 30 s, its emergency calls through the healthy node
waited up to 10 s; 17 of 57 took over 5 s. The agent and the Java client had no delay.

**Cause.** A gateway does not acknowledge a response that it cannot pass to its node. The client allowed 16 pending messages, so 16 such responses blocked everything for their lifetime of 10 s.

**First fix.** A message counted against the 16 only until its first timeout. Another tester (a model) showed that this lost messages on bad links: after a gap of 5 s with 20% loss, 69 of 180 arrived instead of 165,
because only one message at a time could retransmit. On a congested link, new messages displaced the repairs.

**Fix.** A timeout frees a slot only in the 10 s after an acknowledgement of number 0, with which a gateway reports a failed core node. Otherwise the client behaves as it did. The limit that protects the gateway's reassembly is now counted in bytes: 1 MiB, as before. While more than 16 messages are pending,
those without a slot need the retransmission credit that the protocol prescribes, as in the C++ client.

**Result.** With 25 calls, the last CANCEL came after 22 to 24 s. Now, with 20 or 80 calls, it comes within 14 s, and no emergency call waited over 1 s. On the bad links, the counts are within 3% of the original ones.

**Rejected.** A limit in bytes alone would let an application send a burst of 900 small messages, which the window of 16 has so far paced.

**Cost.** The report comes only for a retransmission, so the first 16 such responses can still delay another send by about 2 s.

**Tests.** `test_unacknowledged_messages_do_not_block_others` and the three tests after it in `test_paths.py`.

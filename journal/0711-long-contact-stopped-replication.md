# One long Contact stopped the replication of bindings

**Found by** a tester (a model).

**How it showed.** After a REGISTER of 65,536 bytes with a long `+sip.instance`, a rolling restart of the core nodes lost all ten bindings that other users had registered later.

**Cause.** That binding's change exceeded the buffer in which it is formatted. The reader saw a gap in the log, and asked for the same position again, until the entry expired.

**Fix.** A Contact of over 4,096 bytes gets 400. Kamailio already limits the URI, Call-ID, User-Agent and Path, and the certificate limits the address of record, so every change now
fits. Ten such Contacts also fit into the 200 for a user's other devices.

**Test.** `test_register_with_a_long_value_does_not_block_replication`; its case with the instance failed before. The tester's script passes.

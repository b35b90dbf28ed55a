# A restarted node relayed any 2xx for 185 s

**Found** in the project's own records.

**Cause.** A new process has no transactions, so it could not tell an answer to its predecessor's INVITE from an invented one.

**Fix.** The node's Via in an INVITE has an `answer` parameter: an HMAC of the node's address, the Call-ID, the CSeq, and the host and branch of the previous Via.
A 2xx without a transaction needs it, unless `sigedge.accept_unsigned_dialogs` is set.

**Cost.** One HMAC and 30 bytes for each INVITE. The answer to an INVITE of 0.3.0 is dropped, so a node must be taken out of service for its upgrade, as the manual says.

**Test.** `test_restarted_node_relays_only_answers_to_its_own_invites` failed before.

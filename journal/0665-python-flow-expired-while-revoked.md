# A Python phone stayed unregistered after `flow restore`

**Found by** a tester (a model) that tried to break the fix of 0645. If the flow expired during the revocation and a call arrived meanwhile, later calls got 480.

**Cause.** A client renews a binding that the registrar no longer lists only if its flow was lost. Python concluded that from a silent flow at the next
handshake, but had already removed the expired one.

**Fix.** A denied handshake counts as such a loss too. Treating every expiry so would let a phone that has slept undo another device's logout.

**Cost.** None. **Test.** `test_python_phone_whose_flow_expired_while_revoked_has_a_binding`.

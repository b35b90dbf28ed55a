# A restarted node dropped a voicemail server's 2xx

**Found by** a tester (a model): a carrier's call that rang at voicemail during its node's restart got no final response.

**Cause.** Without a transaction, the node relayed a 2xx to a server only if a gateway or a peer had sent it.

**Fix.** Any listed host may send it. The [signature in the node's Via](0548-restarted-node-relayed-any-answer.md) replaces the check of the sender's kind.

**Cost.** That of the signature.

**Test.** `test_restarted_node_relays_only_answers_to_its_own_invites` failed before. The tester's script passes.

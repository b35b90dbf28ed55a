# A CANCEL got 200, and its INVITE executed afterwards

**Found by** a tester (a model), whose phones cancel before any provisional response. With a UDP core and no fault, 22 of 600 callees kept ringing; after a lost INVITE, 12 of 12; after a node's
restart, all 6 of that node.

**Cause.** A node repeated an unmatched CANCEL only to its peers, and never compared a later INVITE with it. A gateway did that only for an INVITE's first copy.

**Fix.** A node answers such an INVITE with 487 for 32 s. So does a gateway with a repetition, if the core has answered the CANCEL but not the INVITE. It does not while the CANCEL is unanswered:
the core may then have the call, and the callee may have accepted it.

**Test.** `test_call_endings.py`.

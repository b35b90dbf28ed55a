# A minority's node sent calls for reachable phones to voicemail

**Found by** a tester (a model). Phones registered during a zone partition, and 10 of 10 carriers' calls through the minority's node got voicemail's 200.

**Cause.** The rule of journal 0527 covered only callees with a binding. Such a node lacks the newer bindings too.

**Fix.** It also answers 503 to a server's request for a user without a binding.

**Cost.** If all other nodes and most gateways are dead, those requests get 503 instead of voicemail or 404.

**Test.** `test_node_with_a_minority_of_the_gateways_refuses_an_unknown_callee`.

# A push named no valid caller

**Found by** a tester (a model). For a call from `sip:+15550199;verstat=...@carrier.test`, the push had `From: <sip:+15550199>`.

**Cause.** To omit the URI's parameters, the script cut it at its first semicolon, which can be in the user part.

**Fix.** It removes the parameters of the user and of the host separately.

**Test.** `test_push_names_a_caller_whose_user_has_a_parameter`.

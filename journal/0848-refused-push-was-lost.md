# A push that one relay refused was lost

**Found by** a tester (a model). With two relays, of which one answered 503, 11 of 20 calls woke no app.

**Cause.** The node originates the push, so no failure route runs for it.

**Fix.** The push's Call-ID names the call's branch. A 503 clears that branch's mark, so the INVITE's next copy causes another push, through a random relay.

**Cost.** Relays that all refuse get a call's push every 0.5 s for up to 20 s.

**Test.** `test_refused_push_is_repeated`.

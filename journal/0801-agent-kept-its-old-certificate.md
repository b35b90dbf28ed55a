# An agent kept the flow of its replaced certificate

**Found by** a tester (a model). After new files, SIGHUP and `flow revoke --serial` of the old certificate, in either order, 6 of 6 agents were unreachable for 90 to 116 s and lost their bindings.

**Cause.** SIGHUP reloaded the TLS context and told the client nothing. The flow kept the old certificate until its renewal, hours later, and only the silence timeout ended a revoked one. The library's `sigedge_set_credentials` already renewed at once.

**Fix.** The agent makes that same call if the certificate's serial number or expiry has changed.

**Rejected:** renewing on every SIGHUP. A rotation of the nodes' authority sends one to every agent twice, and would become two handshake storms.

**Cost.** One handshake and one renewal of the bindings for each new certificate.

**Test.** Both cases of `test_reload.py` failed before.

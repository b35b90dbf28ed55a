# A gateway of 0.1.0 passed the owner update to the core

**Found by** the upgrade test from 0.1.0. It is a regression of the fix in 0510.

**How it showed.** Both cases of `test_upgrade_loses_no_message_and_needs_no_handshake` aborted, because their core got a REGISTER that no phone had sent.

**Cause.** A client's owner update relied on `Proxy-Require` to end at an older gateway. Releases 0.2.0 and 0.3.0 answer 420, but 0.1.0 ignores that header.
Debian's stock Kamailio configuration answers such a REGISTER with `403 Not relaying`, so it changes no binding. An operator would see one refused REGISTER for a foreign domain at each start of a client.

**Fix.** The update has `Max-Forwards: 0`, which every release answers with 483. A new gateway resets the header for this request alone, before its other checks.

**Cost.** Older gateways count the update as `too_many_hops` instead of `unsupported`.

**Tests.** `OwnerUpdateEndsAtAProxyThatIgnoresProxyRequire`, and the unchanged upgrade test.

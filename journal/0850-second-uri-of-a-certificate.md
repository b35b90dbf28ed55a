# Revoking a certificate's second URI does not affect it

A lead from a tester (a model), confirmed by a test. A certificate had a `sip:` and then a `tel:` URI. `flow revoke` of the second succeeded, and the phone still got flows.

**Cause.** The fault was in the manual. A certificate has one identity, its first such URI, but the manual did not say "first". The command's answer is true: no phone can act as
the revoked URI, and this one never could, because the gateway asserts only the first. Revoking an identity that has no flow must succeed, since its phone may be offline.

**Fix.** The manual states the rule. The code is unchanged, because both alternatives are worse:

- Refusing certificates with two URIs would disconnect phones that work with 0.3.0.
- Checking every URI at the handshake would not end existing flows, whose records have one identity. It would also revoke every phone that shares a number.

**Limit.** The command cannot tell a second URI, or a typing error, from the identity of an offline phone. `flow show` reveals whether a phone uses an identity.

**Test.** `test_only_the_first_uri_of_a_certificate_is_its_identity`, which needed no change to pass.

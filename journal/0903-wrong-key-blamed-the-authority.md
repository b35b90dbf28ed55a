# A wrong private key was reported as an untrusted authority

**Found by** a tester (a model). With a keystore key that is not the certificate's, the handshake's error said that the peer does not trust the authority.

**Cause.** A client cannot compare a keystore's key with its certificate. The proxy's alert, `decrypt_error`, stands for any wrong signature (RFC 8446, section 6.2), and the message named only one of its two causes.

**Fix.** The message names both. It costs nothing.

**Test.** `test_wrong_key_of_a_keystore_is_named_as_a_cause`, whose expected text did not exist before.

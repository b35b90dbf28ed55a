# Certificates contained another authority's intermediate

Found by a tester (a model), whose `phone-ca.crt` also had a second authority, an intermediate. Once that had expired, agents rejected every certificate that `cert phone` renewed
for the first authority, and lost service when their own expired.

**Cause.** Every certificate of the file that was not self-signed was appended to each issued one.

**Fix.** Only the issuer's chain is appended: each link must be unexpired, and have signed the previous one.

**Limit.** Certificates that were issued earlier must be issued again.

**Test.** `test_issued_certificate_has_only_its_own_intermediates`.

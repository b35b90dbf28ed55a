# A concurrent `cert renew` left a key with another certificate

Found by a tester (a model), in 12 of 100 exports beside a renewal, and in 11 of 100 plans after two renewals at once. Every command succeeded.

**Cause.** A certificate and its key are two files, and neither command took the plan's lock.

**Fix.** Both take it. They can now wait for another command's change of the plan.

**Test.** `test_command_that_handles_certificates_waits_for_the_plan`.

# A re-INVITE for a silent phone was answered after 10 s

**Found by** a tester (a model), in 3 of 3 runs. The manual promises another response within 7 s of the gateway's 100.

**Cause.** Every INVITE got the 100, but only a new call had the 6 s timeout.

**Fix.** Every INVITE has it.

**Cost.** A re-INVITE no longer outlasts a radio gap of 6 to 10 s. It gets 480, and the call continues.

**Test.** The first case of `test_gateway_failover.py`, an expected failure before.

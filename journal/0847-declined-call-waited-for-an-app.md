# A declined call waited for the user's sleeping app

**Found by** a tester (a model). A desk phone's 603 reached the caller after 18 to 25 s.

**Cause.** tm relays a 6xx once the other branches have ended. The script kept hiding the gateway's refusals of the app's branch, which only the caller's CANCEL stopped.

**Fix.** A 6xx stops that too.

**Limits.** If the app's flow is still resident, its branch ends only with the gateway's timeout.

**Test.** `test_declined_call_does_not_wait_for_a_sleeping_app`.

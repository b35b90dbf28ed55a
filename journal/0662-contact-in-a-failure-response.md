# An anonymous caller's Contact reached the callee in a failure response

**Found by** a tester (a model), with scripted phones that answer a re-INVITE with 488 and their usual Contact. Four real softphones put none in their failure responses.

**Cause.** The gateway took every Contact from 300 up for another target, and so concealed none.

**Fix.** In a call with private tokens it removes Contact from 400 up. A redirection keeps its targets, which the phone names on purpose.

**Cost.** Such a call's 485 lists no alternatives.

**Test.** `CallAliasTest.FailureResponseHasNoContactOfThePhone`, seen to fail first. The tester's script passes.

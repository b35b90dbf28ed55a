# A delayed reply completed a later validation

**Found by** simulator seed 88492: 22 control datagrams in an interval, against 21.

**Cause.** The phone had answered a challenge when a keepalive reply arrived that was 14 s old. It took the validation for complete, so it answered the next copy of that challenge
for free. Had its answer been lost, it would also have relied on a route that did not reach it.

**Fix,** in C++ and Python. While a challenge is open, a reply with an older echo is ignored. There is no cost.

**Tests,** seen to fail first: `StaleEvidenceTest.DelayedReplyDoesNotCompleteALaterValidation` and `test_delayed_reply_does_not_complete_a_later_validation`.

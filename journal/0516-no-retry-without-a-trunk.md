# Final responses and ACKs were dropped after 10 s without a trunk

**Found by** two testers (models). With all trunks cut for 16 to 18 s, 3 of 10 responses and 8 of 8 ACKs were lost. The manual promised 30 s of retries.

**Cause.** `TransactionSender` resubmitted only after `kTimedOut`. A message that expires without ever having had a trunk ends as `kNoTrunk`. For a request,
that becomes a 503 and the core takes over. Nobody is told about a response or an ACK.

**Fix.** `kNoTrunk` counts as a timeout, unless the message asked to fail fast. That also covers a CANCEL, and a BYE that has timed out once.
`docs/core.md` now has a table of who repeats each kind of message after each outcome.

**Cost.** An isolated gateway answers a CANCEL with 503 after 30 s instead of 10.

**Test.** `transaction_sender_test.cc` runs nine kinds of message against each outcome.

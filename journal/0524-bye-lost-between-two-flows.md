# A BYE was lost between a phone's two flows

**Found by** a tester (a model). When callers hung up within 0.3 s of `key retire`, 1 or 2 of 10 BYEs never reached callees that had new flows a moment later.

**Cause.** Once every proxy had reported the phone absent, the gateway gave up all its messages, also those that it should retry for 30 s. A final response was dropped in the same way,
and the gateway then absorbed the phone's repeated request as answered.

**Fix.** BYE, CANCEL and final responses outlast that report for their first 10 s, and the search for the phone goes on once a second. The tester proposed that proxies report such a flow as renewing.
That needs a new trunk message, and covers only this one reason for a gap between flows. An ACK does not wait: most ACKs for a phone without a flow answer the gateway's own 430, and a phone
that needs one repeats its response.

**A failed first version** waited for all 30 s. A tester (a model) found that the sender's agent then timed out first, so a phone got 504 and never the 480.

**Cost.** A BYE for a phone that has closed its flow gets `480 timeout` after 10 s instead of `480 no-flow` at once.

**Test.** `test_bye_waits_for_the_phones_next_flow`. `transaction_sender_test.cc` checks that a resubmission does not wait.

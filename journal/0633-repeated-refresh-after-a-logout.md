# A repeated refresh undid a confirmed logout

**Found by** a tester (a model): a node crashed with refreshes unanswered, the phones logged out, and 6 of 14 were then registered again. Journal 0506 had named this limit.

**Cause.** A retransmission is a new submission, and so counted as later. A removal kept no Call-ID or CSeq.

**Fix.** The log entry has both. For 60 s, CSeq orders the same sender's REGISTERs with that Call-ID.

**Failed attempt.** At first only a lower CSeq counted. In the tester's script, 4 of 14 logouts then got 500: the repeated refresh can also arrive first.

**Cost.** A phone that restarts behind a running agent, and reuses its Call-ID with a lower CSeq, is refused for up to 60 s, with 500 and Retry-After.
Another tester's script, for a replicated lower CSeq, does that in its set-up and no longer runs; `test_peer_takes_a_later_register_with_a_lower_cseq` covers its case.

**Open.** A node that does not have the logout yet, as in a partition of the core, still accepts the copy.

**Test.** `test_refresh_that_is_submitted_again_after_a_logout_is_refused` failed before. The tester's script passes in 3 of 3 runs. `test_repeated_refresh_loses_although_its_node_lacks_the_logout` is an expected failure.

# An expected failure had never shown its bug

**Found by** a new expected failure in a network namespace, which was reported as passed although it had failed.

**Cause.** Such a test runs in a second pytest process, and both processes applied its mark. An expected failure there has exit status 0, so the first process saw a pass. A pass under a strict mark has status 1, so the first saw the expected failure.
The only such test, `test_request_does_not_overtake_a_predecessor_that_stays_lost`, had in fact always passed: its "lost" request arrived on TCP in time.

**Fix.** The first process reports the second's expected failure as its own, and any other failure with `pytest.fail`, which a mark with `raises` does not accept. The test now blocks TCP too, and gets the requests in the wrong order, as the README says.

A reviewer (a model) found that its mark also accepted a failed set-up, and that the first process reported a skip as a pass. Both are repaired.

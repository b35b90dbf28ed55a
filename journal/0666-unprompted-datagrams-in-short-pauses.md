# The network audit reports two unprompted datagrams

**Found by** `test_network_audit.py`, case `short-pauses`. In 2 of 2 runs, two proxies each sent the same Python phone one datagram that `check_notice_count`
took for unprompted, with no fault of a proxy. No call failed. With the programs and the Python client of 0.3.0, the case passed in one run.

**Trace.** Two of three further runs failed, with the same history. The phone repeated its 200, so the caller sent a second ACK. That one reached the link
after the audit's ACK transaction had ended, and in a radio gap. The gateway retransmitted it, with a LOSS_NOTICE at the second and third timeouts, as the protocol says.

**Cause.** The check was wrong, and our suspects 0550, 0673 and 0674 were not involved. It allowed loss notices by time, during a transaction, but a message can outlast its transaction.

**Fix.** A loss notice now counts as unprompted unless a large fragment follows it from the same proxy. That also applies during transactions, where any number was allowed before.

**Test.** The case is no longer marked, and a new mutation of its record has loss notices without fragments.

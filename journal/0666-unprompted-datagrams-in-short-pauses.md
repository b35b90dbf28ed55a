# The network audit reports two unprompted datagrams

**Found by** `test_network_audit.py`, case `short-pauses`. In 2 of 2 runs, two proxies each sent the same Python phone one datagram that `check_notice_count`
took for unprompted, with no fault of a proxy. No call failed. With the programs and the Python client of 0.3.0, the case passed in one run.

**Open.** It is not traced, and no fix was tried. It may come from a change of the phone's routes or the proxy (0550, 0673, 0674). The case is an expected failure
only if no other check fails.

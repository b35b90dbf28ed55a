# A slow core's backlog reorders a call's requests (open)

This is the cost of the fix in [0790](0790-slow-core.md). Once a message has expired in a connection's queue, those with less than 5 s left wait behind the others,
even behind later requests of their own call.

A test sends 3,000 requests of one call at twice the rate at which the core reads. In 3 of 3 runs, one connection went back by 399 to 488 CSeq numbers when the backlog
drained. Its first version, with 16 kB requests and a core that never responded, timed out without showing this; we did not trace why.

**Not fixed,** for lack of time. Failing a deferred request that another of its call has overtaken
would keep the order, but the queue knows identities, not calls.

Test, an expected failure: `test_backlog_keeps_the_order_of_a_calls_requests`.

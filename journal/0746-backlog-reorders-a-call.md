# A slow core's backlog reordered a call's requests

This was the cost of the first fix in [0790](0790-slow-core.md). Once a message had expired in a connection's queue, those with less than 5 s left waited behind the others,
even behind later requests of their own call.

A test sends 3,000 requests of one call at twice the rate at which the core reads. In 3 of 3 runs, one connection went back by 399 to 488 CSeq numbers when the backlog
drained. Its first version, with 16 kB requests and a core that never responded, timed out without showing this; we did not trace why.

**Fix.** The deferral is gone: an old message now waits at the head of the queue until the core's TCP window has room for it (0790).
Failing a deferred request that another of its call has overtaken
would keep the order, but the queue knows identities, not calls.

**Test:** `test_backlog_keeps_the_order_of_a_calls_requests`.

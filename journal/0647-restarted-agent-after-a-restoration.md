# A restarted agent stayed unreachable after `flow restore`

**Found by** a tester (a model) that tried to break the fix of entry 0510.

**How it showed.** An agent restarted, and later its identity was revoked and restored. It connected again, but requests for its phone got 480: 3 of 3.

**Cause.** It knew no binding, and queried the registrar only after RENEW or a new certificate. A restoration is neither.

**Fix.** It also queries when it replaces a flow that reachable proxies no longer accept. The tester proposed a query on every flow but the first. That would also come, every few hours, from
each agent whose phone never registers.

**Cost.** One query per such agent and lost flow.

**What remains.** If a request arrived during the revocation, the core has deleted the binding, and a restarted agent has nothing to recover until its phone registers.

**Test.** `test_phone_has_a_binding_after_the_restoration_of_its_identity[restarted agent]`.

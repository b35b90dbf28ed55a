# A flow renewal undid another device's REGISTER

**Found by** a tester (a model) that tried to break the fix of entry 0510. No release had it.

**How it showed.** One device logged another out with `Contact: *`, and that one got calls again after its next flow: 3 of 3 clients. When a `+sip.instance` had
moved to a second agent, the first agent's renewal took the binding back, and calls got 480.

**Cause.** Since 0510, every new flow renews the bindings that the registrar had last confirmed *to this client*. That knowledge can be an hour old, and a registrar takes
the renewal for the user's latest request.

**Fix.** A query precedes each renewal and each retry, and the client forgets what the registrar no longer lists. An equal Contact with over 32 s more lifetime counts as another device's.

The query alone would have undone part of 0510: the core deletes the binding of a revoked flow at its first use, and after `flow restore` the client must create it again. So
unlisted bindings are still renewed if reachable proxies had stopped accepting their flow.

**Considered and not built.** The registrar could ignore a renewal after a removal. That would be atomic, but would protect only the shipped core.

**Cost.** Two REGISTERs per address of record and flow instead of one. A core that has lost its bindings gets them back only at the phones' refreshes, as with 0.3.0.

**What remains.** SIP has no conditional REGISTER, so a removal between the query and the renewal is undone. So is one that is followed by the loss of the flow, or by another device's
registration of an equal Contact that expires no more than 32 s later.

**Tests.** `test_flow_renewal_restores_no_binding_that_another_device_removed`, `test_phone_has_a_binding_after_the_restoration_of_its_identity`, and both renewers' unit tests.

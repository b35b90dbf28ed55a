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

**What remained.** SIP has no conditional REGISTER, so a removal between the query and the renewal is undone. So is one that is followed by the loss of the flow, or by another device's
registration of an equal Contact that expires no more than 32 s later.

**Tests.** `test_flow_renewal_restores_no_binding_that_another_device_removed`, `test_phone_has_a_binding_after_the_restoration_of_its_identity`, and both renewers' unit tests.

## Conditional renewals

The rejected option was then built, since no client can close the rest alone: a standard registrar gives the same listing after a logout as after a revocation, and executes
every REGISTER unconditionally. With such a registrar, both cases therefore remain.

The shipped core names the request and its version in `SIP-ETag`, and a renewal returns that in `SIP-If-Match`, as RFC 3903 does for PUBLISH. The log already told the
cases apart: a removal by REGISTER changes the entry, and the deletion after 430 does not. An eviction keeps the entry's request, so it now adds a mark.

A check alone would have failed on a node that has not yet read the removal. So a renewal does not take its own time as its version, but the renewed request's plus
2 us for each second of age. That orders renewals among themselves, and below any removal that was submitted over 8 ms after the request. The tag has the version because
the renewal's node may lack the request.

**Cost.** A header of about 45 bytes in each 200 to a REGISTER. A renewal no longer protects a device from eviction by an eleventh.

**Tests.** The cases of `test_kamailio_registrar.py` with `renewal` in their names, and both renewers' unit tests.

## The query lost bindings

A tester (a model) found two revocations that the C++ client did not take for a loss of its flow, so that the query made it forget the deleted binding: the application installed a new
certificate, or the flow expired, before the silence timeout. A client now always sends a conditional renewal, whatever the query lists, because the registrar knows better. For other
registrars, a handshake that fails on its credentials counts as a loss, as in Python. With those, a certificate that is installed before any such handshake still loses a deleted binding.

The price: if all core nodes lose their logs after a removal, the next renewal restores that binding.
A review found that a node or gateway of 0.3.0 would do so at every renewal, so the query's response must now announce the support. A tester (a model) showed the reverse: after a renewal through such a node, an upgraded one
takes the deletion of a revoked binding for a removal, and answers 412. That node's log does not tell the two apart.

## Both fixed

**Lost logs.** A node accepted the renewal of a request that it lacked, expecting any removal to arrive later. The tag now names the log that has the request, and the node accepts only while it follows that log.
Otherwise the answer is 412. The cost: after all nodes have restarted, a phone is registered again by its own refresh only, as with 0.3.0. A node that is cut off while all the others restart still never learns of their removals.

**An older release's renewal.** The upgraded node does know whether the replicated change had a Contact. It now keeps that in its log entry, and then takes a missing binding for a deletion.

**Tests.** `test_renewal_of_a_removed_binding_is_refused_after_all_nodes_restart` and `test_renewal_restores_a_binding_that_an_older_release_renewed` were expected failures.
`test_renewal_after_one_by_an_older_release_keeps_a_removal` checks the other direction.

## Why no client can be safe at a standard registrar

Take two runs that are equal until the client sends its renewal. In the second, another device's removal reaches the registrar just before it. The client has received the same in both, so it sends the
same request. RFC 3261 section 10.3, step 7, adds a Contact that has no binding, and compares Call-ID and CSeq only with one that exists. Any request that replaces the Path in the first run therefore creates
the binding in the second, and both responses list the same, so the client cannot undo it either. Sending no renewal would instead make every such phone unreachable after a key's removal or the revocation of a
replaced certificate. `test_renewal_at_a_standard_registrar_keeps_a_removal_that_follows_the_query` stays an expected failure.

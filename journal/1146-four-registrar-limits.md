# Four limits of registration that no rule removes

Each is a pair of runs in which the deciding party receives the same input, and must act differently. Each was checked again for a way around the earlier argument.

## A thief who knows another device's instance name

A device that restarts with a renewed certificate keeps its binding and its calls ([sip.md](../docs/trunk.md#extensions-for-a-core)). It has kept nothing, so it presents a valid certificate of the identity, and its instance name.
The thief presents the same two, and either certificate may be the older ([0548](0548-thief-unregisters-other-devices.md)).

- *One binding for each certificate* protects the binding, but not the calls: both Paths name one endpoint, whose newest flow is the thief's.
- *An endpoint for each certificate* protects both, but ends the calls and the binding of every device that restarts after a renewal.
- *A device's name in its certificate* would tell them apart. But the authority is the operator's, and nothing obliges it to name devices, so the runs remain possible.

An instance name that cannot be guessed is the same secret, without a change of the authority.

## A core node that is cut off

It receives the same with and without a logout on the other side, and must deliver in the second run, because the core survives the loss of all nodes but one ([0716](0716-resumed-peer-used-a-removed-binding.md)).
The other side cannot refuse the logout, for the same reason.

- *Let the gateway or proxy refuse.* In a zone's partition they are cut off with the node, and they keep nothing for an idle phone.
- *Let the phone's client refuse.* It knows only of its own logout, not of another device's `Contact: *`. An application that has logged out can already refuse the request.

## A retransmitted refresh from a client of 0.3.0

The first copy is lost, a logout with another Call-ID succeeds, and the retransmission arrives. No node saw the first copy, so the three requests equal those of a logout and a new login:
`test_login_is_accepted_after_a_logout_with_another_call_id` sends the same ones. Only the client knows which it is, and since 0.4.0 it does not send that copy. The limit ends with the support for phones of 0.3.0.

## A renewal at another registrar

A removal can reach the registrar just before the renewal, after everything that the client has received. RFC 3261 section 10.3 then creates the binding, and lists the same Contacts in both runs
([0645](0645-renewal-undid-another-devices-register.md)).

- *Register a marker Contact first, and undo the renewal if its response lacks the marker.* That detects `Contact: *`, but not a removal of the one Contact, which leaves the marker. Calls would also fork to the marker.
- *Renew only after a key's rotation or a new certificate.* That makes the race rarer, but does not end it.

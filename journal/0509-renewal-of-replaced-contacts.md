# Clients registered Contacts that were replaced or removed

**Found by** two testers (models), independently, on 0.3.0.

**How it showed.** A phone registered Contact "old", then "new", and then unregistered "new". After `key deprecate`, it was
bound to "old" for another hour and got calls: 4 of 4 logged-out phones in one run, through the agent, the C library and Python.

**Cause.** Both renewers kept an entry for each (To, Contact) that the application had ever *sent*, until the requested expiry. They read no
response, so they did not know that the registrar had replaced or refused a Contact. They then sent one REGISTER per entry at once, under
different Call-IDs, which a registrar may execute in any order.

**Fix.** The renewer keeps one state per address of record. A binding is a Contact of the application that the registrar's latest 2xx lists.
A removal counts when it is sent, because its response may be lost. One request renews all bindings. Three more mistakes of the same kind
went with it:

- A renewal asked for the whole lifetime again, so it prolonged the binding of a phone that had quit. It now asks for the remainder.
- A renewal can overtake the application's logout, because registrars order only within one Call-ID. No renewal starts during a REGISTER of the
  application. If that one starts second, a further renewal follows both, and removes what the first may have restored.
- `sip:%62ob@HOST` and `sip:bob@host` were two entries.

Two alternatives were rejected without building them. Holding the application's REGISTER until the renewal ends would delay a logout by up
to 32 s. Using the application's Call-ID would take a CSeq number that it is going to use.

**Cost.** A registrar whose 2xx lists no Contact, against RFC 3261 section 10.3, gets no renewal. The scripted core of the theft tests was
such a registrar, and now lists it. If the client closes between the two renewals of the second case, the first can still win.

**Tests.** `test_registration_renewal.py::test_deprecation_renews_no_replaced_or_removed_contact`, for every kind of client, fails on 0.3.0.
`registration_renewer_test.cc` and `clients/python/tests/test_registrations.py` have the same cases for the two implementations.

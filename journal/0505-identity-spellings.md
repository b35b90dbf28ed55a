# `flow revoke` revoked nothing for ordinary spellings

Found by a tester (a model): `+15550101`, `%2B15550100@example.test`, `c@example.test;transport=tcp` and
`<sip:d@example.test>` each printed "is revoked", and the phone stayed admitted.

Text without a scheme was taken for a common name, which may be any text, so nothing could be rejected.
The command now revokes every identity that the text can be: the common name, the `sip:` URI and, for a
number, the `tel:` URI. It reads a URI in angle brackets, and rejects spaces, quotes or other text around one.

Canonicalizing bare text as a URI in the nodes would have been shorter, but it merges distinct common names,
and released nodes would confirm a record that they do not enforce. A warning when no flow matches was the
tester's other idea; a stolen phone that is switched off has no flow.

The search for the same mistake found three more. `tel:` URIs kept all their parameters, against the manual;
only the three that name another phone stay now, which takes upgraded nodes. A URI whose parameters made it longer
than 112 bytes revoked only the bare name. `flow records` used no aliases at all.

A second tester (a model) broke the first version with 16 of 18 texts, among them `+1 555 0101` and
`identity=sip:u@example.com`. It had listed what to reject. Text with a scheme, an `@` or a leading `+` must now match
the grammar of an address or a number. `<URI>` is exempt, so that a certificate with a malformed URI can be revoked.

Cost: up to four identities are revoked where there were two. Restoring under a narrower spelling leaves the
others, which `flow show` reports as "revoked only as". A mistyped user or host still matches nothing.

Test: `test_identity_spellings.py`.

# Checks that had never failed, or never run

## Tests against release 0.2.0

These fixes had a test, but nobody had seen it fail. Integration tests ran unchanged with the binary of 701cdaf. Unit tests were copied into that tree.

| Test | Change for that tree | Result at 701cdaf |
|---|---|---|
| `HintFileTest.RetriesFailedWrites` | The file is opened earlier there, so `RLIMIT_FSIZE` fails the write instead of a missing directory. | The hint is never written. It passes without the limit. |
| `HintSurvivesAnotherRestartButExpires...` | | The hint is still present after 101 s. |
| `RelaysNoPhoneAddressUntilNewOneIsValidated` | The fixture records the addresses. | The message from the new address has the old one. |
| `KeepsLittleMemoryBesideWhatTheFlowAccountsFor` | A member's name | 60 MB more heap; the limit is 3 MB. |
| `test_memory_that_one_identity_takes_is_bounded` | | All three kinds fail. Of 250 MB, 4, 28 and 226 MB stay free. |
| `test_ordinary_requests_pass_the_backlog_of_many_identities` | | Requests are missing at both sizes. |

## Thefts with Kamailio

Each theft test now also runs with the shipped configuration, a carrier, and calls that ring, are answered and end. The gateway's case
also shows that its host can pose as any user until it is removed from `dispatcher.list`. They found no fault of the product. Writing them
showed an omission in security.md: a thief can remove the registrations of its victim's other devices.

## Kamailio under systemd

The guest of `scripts/test-systemd` now installs Debian's Kamailio by the steps of kamailio.md, instead of a UDP responder. The drop-in
works with Debian's forking unit, and a malformed message reaches the journal escaped.

## Quoting

fmt 9's `{:?}` fails an assertion on an argument such as `a\n\xf0`. All uses now share the configuration reader's escaping. That wrote
`\'`, which neither TOML nor Kamailio accepts, and two of the uses write those files, so an apostrophe is now left alone.

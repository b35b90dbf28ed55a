# The migration guide omitted three rules for the core

**Found by** a tester (a model), who followed `docs/migration.md` with Debian's Kamailio configuration as the core.

| How it showed | Missing rule |
|---|---|
| 4 of 4 anonymous callers' identities reached a phone on the old edge | Remove `P-Asserted-Identity`, from responses too |
| A transfer from the old edge to a moved phone got 478 | Send a URI with `edge` to a gateway |
| After a move back, a caller got 430 instead of 486 | Never relay 430, and unregister first |

**Cause.** The guide refers to the list in `docs/core.md`, but only `docs/sip.md` had the first two rules. The shipped configuration follows all three.

**Fix.** The list and the guide now have them. The gateway cannot omit the header, since it does not know whether the core relies on it.

**Test.** None, as no code changed. In the tester's control runs, a core with the first two rules passed.

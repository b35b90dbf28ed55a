# A call with an anonymous From and `Privacy: none` could not be cancelled

**Found by** a tester (a model). With no fault, the CANCEL got 481 and the callee kept ringing, for the agent, the library and Python.

**Cause.** The gateway gave a call an alias if its From was anonymous *and* it requested privacy. `Privacy: none` made the INVITE public, but a CANCEL
does not repeat that header, so only the CANCEL got the alias.

**Fix.** From alone selects the alias, because it is the only one of the two that RFC 3261 makes equal in both. The INVITE keeps `Privacy: none`, so
the callee still gets the asserted identity. Having clients copy the header into the CANCEL would have left released clients broken, and a table
at the gateway would fail when another gateway gets the CANCEL.

**Elsewhere.** The branch's secret already depended only on From.

**Cost.** Such a call now has an alias and a concealed Contact, and its later messages have `Privacy: id`, as they did unless each repeated `none`.

**Test.** `CallAliasTest.CancelMatchesAnInviteThatDeclinesPrivacy`, seen to fail first. The tester's script passes.

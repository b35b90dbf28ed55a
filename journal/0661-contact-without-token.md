# Only Contacts under `.invalid` were transfer targets

**Found by** a tester (a model). An attended transfer got 404 if its target was a library phone with an IP address in its Contact, or an agent's phone
with a host name there.

**Cause.** The gateway added its token only to a host under `.invalid`, which only the agent writes, and only for IP addresses. The manual
promised the token for every Contact outside REGISTER.

**Fix.** Every SIP Contact of a dialog gets it, except a GRUU, which the registrar routes. For cores that route by host, a target is directed to the
gateway if its `edge` parameter has a token's form. The name alone is not enough, because another service's URI can use it.

**Cost.** 42 bytes in those Contacts. A gateway of 0.3.0 delivers such a target, but does not replace its host on the way to the core.

**Test.** `DialogContactTest.NewRequestReachesItsOwner`, seen to fail first. The tester's script passes.

# On a network with NAT64, a phone tried IPv6 only to its dead primary

**Found by** a tester (a model), who checked 0663. If a proxy died as phones moved to NAT64, 3 of 10 sends and 3 of 15 calls failed.

**Cause.** 0663 added the standby's early attempt for the other transport, but not for the other IP version.

**Fix.** On a new network, the search's first keepalive to the standby uses the other IP version, if it has one. The network change has already sent one on the current version,
and a further step would delay TCP beyond a message's 10 s. The tester's script now passes, in 2.5 s. The Python client's order is unchanged, and was not tested for this.

**Cost.** That standby gets no early retry on the current carrier.

**Test.** `ClientTest.TriesTheStandbyThroughNat64IfThePrimaryIsDead`, whose message timed out without the fix.

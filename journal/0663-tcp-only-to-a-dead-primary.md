# On a network without UDP, a phone tried TCP only to its dead primary

**Found by** a tester (a model). If a phone moved to such a network just after its primary had crashed, its messages failed, and it connected after 19 s.

**Cause.** The search tried the other transport early only for the first route. The standby's turn came after the pauses had begun to double.

**Fix.** On a network where nothing has answered yet, the second route is also tried on both transports before the third. TCP still follows UDP for each
route; the other order would let one lost keepalive move a phone to TCP. The tester's script now shows 2.8 s.

**Cost.** On a new network, the third route's keepalive comes one step later, and a silent phone opens one more connection.

**Test.** `ClientTest.TriesTheStandbyOnTcpIfThePrimaryIsDeadAndANewNetworkBlocksUdp`, whose message timed out without the fix.

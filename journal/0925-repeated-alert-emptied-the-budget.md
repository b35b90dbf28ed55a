# A repeated alert helped to empty the budget

**Found by** simulator seed 72655, whose random events 0920 to 0924 had changed. The phone's history until the message was the same at 006aafc.

**Cause.** A phone was on TCP because of a small MTU, and a proxy crashed. A second copy of the alert crossed its report of the new route, and it probed the dead proxy again.
That timeout led to keepalives in a radio gap, closed streams and a move to UDP, with an empty budget. A message of 703 bytes then missed P2.

**Fix,** in C++. An alert calls for no keepalive to a route that its list ranks behind the active ones, while those answer.

**Test,** seen to fail first: `RepeatedAlertCausesNoKeepaliveToAReplacedRoute`. The seed passes, but no longer has that message, so it shows little.

**Limit.** Other faults in close succession can still leave such a phone on UDP without a budget. Its large messages then wait for a later round.

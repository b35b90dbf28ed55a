# One lost probe made a node refuse emergency calls

**Found by** a tester (a model). After 6 of 12 outages of a core node's link that lasted 0.8 s, all calls of half a second failed: 911 with 503, and a call to a mailbox with 404. After an outage of 4 to 6 s,
a delayed first copy got that 503 while the call already rang through another node.

**Cause.** A probe's timeout comes after the next probe's response, and deactivated every server. After a longer outage, they are inactive until the next probe. The node took its own outage for theirs.
A push was lost in the same way, because it counted as sent before a relay was selected.

**Fix.** If no server of a set is active, a call goes to the one whose probe timed out last, within 32 s. A higher failure threshold would not cover the longer outage, and applies to gateways too.
A push counts once a relay is active.

**Cost.** For 32 s after the last carrier or voicemail server falls silent, a call fails after 4 s instead of at once. Other requests still get 503.

A tester (a model) found that the first version also used a server that had since been removed, or had recovered and been disabled. It must now be listed, and not have recovered.
One that is disabled while it is silent is still tried for those 32 s.

**Tests.** The first four of `test_kamailio_recovery.py`.

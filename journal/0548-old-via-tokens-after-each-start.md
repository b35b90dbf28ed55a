# Via tokens of 0.1.0 were accepted after every gateway start

**Found by** reading, in 0130. Such a token does not authenticate the other Vias, so a phone that kept one could direct a response through the core
for 10 minutes after any gateway's start, until the token's key was removed.

**Cause.** Every process assumed that it might have just replaced a gateway of 0.1.0, whose transactions must finish.

**Fix.** Releases from 0.2.0 save their view of the gateways in `state_directory`. A process that finds that file has no such predecessor, and accepts
old tokens only while a gateway of 0.1.0 is a member, and 10 minutes longer.

**What cannot be fixed.** A gateway with no saved view, that is a new one or one without `state_directory`, still accepts them for 10 minutes. Release 0.1.0
leaves no file, removes its registration when it exits, and puts no time in its tokens. So this process cannot tell a kept token from that of a call which is
ringing during the upgrade, and the upgrade is promised to keep that call. Removing the cluster keys that 0.1.0 used ends the exposure.

**Cost.** A response to a request that 0.1.0 forwarded is dropped by a gateway that has been restarted since the last such gateway left.

**Test.** `test_legacy_via_token.py`, which fails at 599be4f.

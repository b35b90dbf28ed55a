# Address changes and unvalidated paths

**Problem.** I7 says to challenge both addresses and let the old one win if it answers. The old address of a real rebinding
never answers, so how long to wait for it?

| Option | Downlink restored after the phone next sends (arithmetic) | Verdict |
|---|---|---|
| Wait one more round trip for the old address | Primary 2.5 RTT, standby 3.5 RTT | Rejected: the checker allows 3 RTT. |
| Move when the new address answers, and move back if the old one then does | 1.5 and 2.5 RTT | **Chosen.** Someone who can relay a challenge faster than the real path diverts ciphertext for less than one RTT. |

**The 3x budget.** The design allows an unvalidated address three times the bytes that it sent, which needs a byte counter per
candidate address. Instead, an unvalidated address gets at most one small reply per datagram, and fragments and
acknowledgements wait in the validation entry until it answers. A cold takeover's uplink message is relayed at once either
way; its acknowledgement takes one more round trip.

**Changing transport is different.** A phone that returns from TCP to UDP still answers on TCP, so the old path would always
win. The previous path is not challenged when the transport differs.

**An authentic datagram under an unknown epoch.** The design answers it with a keepalive under that epoch, which would have to go
to the datagram's source address, and anyone can replay from any address. The phone instead sends keepalives on its own routes.
A proxy that has changed its epoch answers with a resync.

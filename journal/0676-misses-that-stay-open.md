# Misses of phones and proxies that stay open

Unless noted, each has an expected failure, in the two `known_misses_test.cc` or in `test_known_misses.py`. No fix was built.

| Miss | What we know |
|---|---|
| An idle phone needs over 15 s after a long outage | P8 leaves 2.4 datagrams a round, all sent at its start. Moving the search to its middle would end many outages with a discovery, whose store read is what slows a saturated link (0401). |
| A message is lost, or a new flow takes over 90 s, when most configured proxies are dead | The same budget pays for each address. |
| A link at 85% after 150 s | See below. |
| Half of the phones on 0.2.0 | 203 messages were lost from 15 s after the outage, in one run. |
| Seed 29469 at 7bae98b exceeds P8 by one | It happens in a gateway outage, without a new flow, so 0674 is not its cause. It passed after our changes, untraced, and has no test. |
| Seeds 56466 (repair) and 56725 (P8) at 7bae98b | They too passed after our changes, untraced, and have no test. |
| A misdated flow, a NAT that expires only a filter, 8 s without alerts, forged sources, 16 certificates | Scripted as 0092, 0162, 0420 and 0170 describe them. |

`congestion/keepalive-overload` is restored as it was at f153637. It and the other scenarios that need 8 or 32 idle cores were not run.
No test shows the losses behind a link with a long queue, because no scenario action makes such a queue.

**Did 0549 or 0550 slow that link's recovery?** On a busy machine, `network-long-outage` lost 164 to 368 messages in 8 runs with the phones of 0.3.0, and 177 to 629 in 7
with ours, three of them over 500. Without the keepalive of 0549 it lost 221 to 251, and without the last change of 0550, 219 to 287, in 4 runs each.
So neither alone is worse, but both together may be. We kept both, because each prevents a loss that a test shows.

**Later.** Three more runs of the same code lost 164 to 253, within 0.3.0's range, so we found no regression. Entries 0401, 0553, 0556, 0557 and 0771 have fixes for most rows above.

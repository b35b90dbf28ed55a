# Misses of phones and proxies that stay open

Each now has an expected failure, in the two `known_misses_test.cc` or in `test_known_misses.py`. No fix was built.

| Miss | What we know |
|---|---|
| An idle phone needs over 15 s after a long outage | P8 leaves 2.4 datagrams a round, all sent at its start. Moving the search to its middle would end many outages with a discovery, whose store read is what slows a saturated link (0401). |
| A message is lost, or a new flow takes over 90 s, when most configured proxies are dead | The same budget pays for each address. |
| A link at 85% after 150 s | In one run of `network-long-outage` each, 56 messages broke P2's 12 s on 0.3.0, and 236 after 0670 to 0673; 0401 had lost 249. |
| Half of the phones on 0.2.0 | 203 messages were lost from 15 s after the outage, in one run. |
| A misdated flow, a NAT that expires only a filter, 8 s without alerts, forged sources, 16 certificates | Scripted as 0092, 0162, 0420 and 0170 describe them. |

`congestion/keepalive-overload` is restored as it was at f153637. It and the other scenarios that need 8 or 32 idle cores were not run.
No test shows the losses behind a link with a long queue, because no scenario action makes such a queue.

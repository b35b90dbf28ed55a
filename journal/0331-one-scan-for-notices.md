# One scan for alerts, prompts and drain notices

## Problem

Three schedules had five fixed rates (0171, 0172). The rate rose ninefold when a lost zone's leases expired, alerts went on after phones had
repaired their routes, and one 2 s radio gap lost both of a phone's alerts.

## Whom to tell

One function says whether a flow's phone lacks anything. Each cause starts passes over the table, which end when no flow is left. A flow
keeps its phone's other route, the latest cause that the phone confirmed, and the time and count of its notices: 8 bytes more.

| Confirmation | Verdict |
|---|---|
| None; send five copies | Covers any gap, but is 7.5 million datagrams for a crash that affects a million phones of 0.2.0 |
| A new acknowledgement frame | Released phones would not send it |
| **The report of another route, or else a PATH_CHALLENGE in the notice** | Chosen. Every release answers a challenge, and its token is the cause's number |

**Wrong guess.** We thought that the challenge sufficed for phones of 0.2.0. But after a large failure most of them repair their routes by
themselves, before the scan reaches them: 100,000 alerts a second were still going out 40 s after the crash. From 5 s after a failure, any
keepalive of such a phone now counts as its confirmation.

## Pace

A notice costs 4 us, and causes five times that a round trip later, mostly at other proxies.

| Option | Verdict |
|---|---|
| Send whenever the sockets are empty | 32,000 notices leave before the first answer arrives, which is 0.8 s of work. Not built |
| A window of unconfirmed notices | It would also see the other proxies' load, but vanished or lying phones would close it for everyone. Not built |
| **No notice during a backlog, and a rate that each tick multiplies by 1.125 or 0.85** | Chosen. It starts at 8,000 a second, and stays within a factor of 8 of that |

The loop found these rates per worker by itself: 16,000 a second after one crash among nine proxies, 600 to 4,500 among three, and none
in `overloaded-takeover.toml`, where keepalive replies carry the alerts. It sees only its own worker. The lost proxy's two neighbours send no
alerts and get twice the new routes, so they dropped 60,000 first contacts a second.

**A proxy's return** sends all of its phones to one place. An alert about a proxy that is back therefore costs eight times the number of
proxies, and none starts later than 5 s after the failure. The remaining phones return with their next keepalives. That raises the datagram rate
by a fifth for an interval after a pause, and by 60% after a restart, whose worker then drops first contacts.

We considered withholding the new list from some phones for several intervals, which would keep the rate within 10%. But gateways rank the
returned proxy first, so its absent phones would have only one useful downlink copy for that long. Not built.

## Hints

A restored hint's expiry is now saved in two bytes of its slot's checksum, so files of 0.2.0 stay readable. Failed writes wait in a map by
slot, which bounds them by the size of the table.

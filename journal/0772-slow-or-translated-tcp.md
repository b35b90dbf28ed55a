# Two networks on which a connected phone did not reach TCP

**Found by** a tester (a model), with phones that moved to a network that blocks UDP.

| Network | Effect | Cause | Fix |
|---|---|---|---|
| A round trip over 750 ms | Requests failed for 85 to 100 s | The first reply on TCP takes two round trips. Over 1.5 s, the phone took it for a sign of congestion and ignored it. | A silent phone accepts the second such reply, and on a new network the first. |
| IPv6 only, with NAT64 | Requests failed for 35 to 65 s | TCP in the other IP version was about the ninth attempt, and the pauses double after the fourth. | On a new network it follows TCP in the current version, and the pauses start three attempts later. |

The added attempt delayed the standby's, and `TriesTheStandbyThroughNat64IfThePrimaryIsDead` then took 6 s. So a pending message's retransmissions now replace one keepalive.

We first accepted every slow reply in silence. Of 600 congestion seeds, 9 then failed the strict settling check, and 5 without that change. That may be noise: of 1,800 seeds, 15 fail it with the present rule, and 17 before all of this work.

**Cost.** A silent phone on a congested link can now move to TCP after two slow replies. The Python client has no TCP fallback.

**Tests,** seen to fail first: `CarrierChangeTest`.

**Open,** found by another tester. If an outage of over 8 s with a waiting message ends on the same address with UDP blocked, the fallback takes about 55 s, because the search has spent
its budget. We tried no fix: each further attempt on TCP slows the recovery from congestion. `FallsBackToTcpIfUdpIsBlockedAfterAnOutage` is an expected failure.

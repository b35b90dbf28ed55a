# A waiting request found neither TCP nor another proxy

**Found by** testers (models); 0556 and 0772 left both open.

| Case | Cause | Fix |
|---|---|---|
| A link returned from an outage with UDP blocked, and requests failed for 55 s. | The search had spent its budget during the outage. | If the best route admits the phone in a second or later scan, it gets a keepalive on TCP. From the third, scans now also run if every configured proxy is listed. |
| All listed proxies lost power, and up to 16 successive messages were lost. | Only a refused connection started a scan of the other addresses. | The second scan also continues after a timeout, in C++ and Python. At most two messages are lost with nine addresses. |

**First version.** It counted the scans of the whole silence. Two unrelated messages in a mass outage then caused a connection, and `network-outage` failed in 1 of 5 runs,
because two of those timed out. The count now ends once no message has waited for 4 s. That still failed 2 of 10 runs, so a phone without unlisted addresses omits the second scan too.
We tried a keepalive on TCP in its place, but that emptied the budget, and `CongestionTest.EndsAfterSurgeOfMessages` failed.

**A bug of the fix,** found by a tester (a model). An INVITE is repeated 5.5 s after its first send has failed, so its every scan was a first one. The 4 s are now 6 s: `RepeatedInviteGetsTheSecondScan`.
That left 0.5 s for late timers, so they are now 8 s, and the test has both delays.
A call still fails if it needs the third scan, or over about five addresses of the second.

**Cost.** A phone whose request is repeated during an outage makes one connection attempt every 10 s, and one to each unlisted address.

**Tests,** seen to fail first: `FallsBackToTcpIfUdpIsBlockedAfterAnOutage` and `RepeatedRequestReachesAConfiguredProxyAfterAllListedOnesHaveLostPower`.

**Open.** If every proxy is listed, the fallback comes with the third message, after about 25 s (`ClientKnownMissTest`). With proxies that have lost power, the first message is still lost (`ClientDiscoveryTest`). Until a connection succeeds, the phone sees the same as in an outage of its own link, for which
`MessageInAnOutageCostsOneConnectionAttempt` allows one attempt and P8 fewer datagrams than there are addresses. No client can pass both.

# Misses that conflict with the recovery of a saturated link

These stay open, each with an expected failure. We analysed them, and built no fix.

| Miss | Conflict |
|---|---|
| An idle phone needs over 15 s after a long outage | Moving one keepalive to the middle of the round would halve that. Returning to one phase then raises the fleet's keepalives by half for 15 s, which exceeds a link at 85%. |
| A handshake follows the loss of all records after up to 2 minutes | After its admission, the budget pays for three of four attempts, so the phone waits for its next round. Entry 0401 measured more needless handshakes without that wait. |
| A NAT expires only one proxy's filter | Every keepalive reopens the filter, so only unprompted datagrams could show it, and P8 excludes those. |
| With six proxies, connections time out after an outage of 45 s | They are the first scans of phones with a waiting message. Without those, the message is lost when all listed proxies crash (0556). `network-outage-six-proxies` failed 9 of 11 runs before 0822, and 10 of 12 with its first version. |
| `network-long-outage` | It failed 5 of 5 runs before 0820 and 4 of 4 after, with 0 to 6 needless handshakes. One earlier run lost four messages, and no later one any. |

The runs shared a busy machine. A version of 0821 that let every fourth admission check wait 5 s lost 18 messages in its one run of `network-long-outage`.

**A later attempt for six proxies.** We let the first scan wait 3 s instead of about 0.8 s. Two runs still had 2 and 24 late timeouts, and the second recovered late, so we dropped it.
In runs side by side, 006aafc's client and the one with 0920 to 0924 varied alike: from no late timeout to over 20, with a duplicated message in the slowest runs.
`network-outage-10x-messages` had one such timeout in a run of 006aafc, and is now an expected failure too.

# Calls at 2,000 a second with the core of release 0.2.0

These runs were in the manual. They predate journal 0340 to 0344, and have not been repeated since.

`scenarios/run --jobs 2 scenarios/calls` on a 32-core VM: 2,000 calls/s, three gateways, three core
nodes, 20 to 300 ms RTT and default node settings. Each row is one run, and not all are of the same commit. No request executed twice,
and no phone handshook or registered again.

| Scenario | Calls | Failed on the failed core node | Failed when placed in the first 3 s | Other failures | Longest added delay until ringing, of the others |
|---|---|---|---|---|---|
| `gateway-upgrade` | 159,578 | | | 0 | 63 ms |
| `gateway-kill` | 89,447 | | | 0 | 490 ms |
| `gateway-pauses` | 109,690 | | 0 | 0 | 168 ms |
| `gateway-hang` | 159,578 | | 0 | 0 | 53 ms |
| `gateway-power-loss` | 89,619 | | 0 | 0 | 40 ms |
| `gateway-without-proxies` | 109,690 | | 0 | 0 | 263 ms, over the limit of 250 |
| `gateway-without-core` | 109,680 | | 0 | 0 | 81 ms |
| `core-kill` | 109,690 | 4,080 ringing, 170 established | 2 | 0 | 57 ms |
| `core-hang` | 109,690 | 180 ringing | 0 | 0 | 32 ms |
| `core-maintenance` | 89,619 | | 169 | 0 | 38 ms |
| `zone-kill` | 89,422 | 4,025 ringing, 260 established | 99 | 0 | 11 ms |
| `zone-power-loss` | 89,422 | 4,014 ringing, 896 established | 827 | 0 | 190 ms |
| `access-outages` | 139,698 | | | 0 | 325 ms, over the limit of 250 |
| `voicemail` | 60,106 | | | 0 | 18 ms |

- Calls placed in the first 3 s rang after up to 4.2 s; those that a hung core node held, when it
  resumed.
- Of 28,995 calls with a party in an access outage, 2,555 failed, 1,588 of them to voicemail. Every
  transaction ended, and no phone was left ringing.
- Voicemail answered within 257 ms for a closed flow, 1.2 s for one during a takeover, and 5.8 s after
  a power loss.
- When a core node died, about 390 callees whose caller cancelled were left ringing.
- **`two-zones-dead` fails at this size:** with one core node left, 25,221 of 100,397 calls failed. In the small `two-zones-dead`, up to 26%
  of the calls went to voicemail, within 6.5 s, because their callee had lost both routes.

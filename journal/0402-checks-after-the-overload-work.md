# Checks after the overload work

| Check | Result |
|---|---|
| `congestion/network-*.toml`, three runs each at b81e82c | All 12 pass. With ten times the messages, the last loss was 11 to 12 s after the surge, of the 15 allowed. |
| The same with an outage of 75 s, and of 150 s | 1 and 249 messages lost from 15 s later; 3 and 47 handshakes |
| `partitions` and `radio-gaps`, at b81e82c | 22 of 22 pass. A cut zone with a core node fails 62 to 72 calls in progress. |
| Seeds 1 to 100,000, at b81e82c | **Five fail, untraced.** In 60107, a request that was reported as not sent was delivered (P5). 25319, 26018 and 59496 miss P2, and 84773 exceeds P8 by one. |
| Audits | Entry 0452 |

Two faults were fixed after these runs, each from reading the code and without a test of its own:

- **A lost CANCEL** in the call audit. To save CPU time (0442), Kamailio sent its 100 before it had a transaction, so a prompt CANCEL could find none.
  tm sends the 100 again. That gives back part of the saving, and neither the audit nor the measurement was repeated.
- **Seed 19924** broke I8 on an earlier commit. A gateway's copy had stalled on a cut link, and it sent a later retransmission to the core too. The only
  path that we found is another gateway's detour, which skipped the check for a stalled copy.

## Calls at 2,000 a second

One scenario at a time on a 32-core VM, on successive builds up to about a010d81. Failed calls include those that the scenario allows.

| Scenario | Failed calls in the latest run | Verdict | Earlier runs |
|---|---|---|---|
| `gateway-kill`, `-hang`, `-power-loss`, `-upgrade`, `-without-core`; `core-maintenance`; `voicemail` | 0 | Pass | |
| `gateway-pauses` | 0 | Passes | Failed until the ring delay excluded a pause of under 0.75 s |
| `gateway-without-proxies` | 0 | Passes | 13 calls rang over 250 ms late |
| `core-kill` | 405 of 109,690 | Passes | Passed |
| `core-hang` | 15 of 109,690 | Passes | |
| `access-outages` | 3,250 of 139,451 | Passes | Failed P8 until the checker credited a discovered proxy's epoch |
| `zone-power-loss` | 5,476 of 89,422 | Passes | |
| `two-zones-dead` | 4,735 of 99,707 | Passes | 12 and 17 late repairs, until phones took a minority's list sooner |
| `zone-kill` | 4,292 of 89,422 | **Fails:** 246 violations of P8; untraced | 357 did |

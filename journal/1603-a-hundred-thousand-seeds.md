# 1603: 100,000 new seeds

At c9896a89, 43 of the seeds from 7,000,001 failed. An earlier build had 31, but the checks of P8 and of address tokens have become stricter since.

| Seeds | Failure |
|---|---|
| 12 | A second route was late |
| 10 | The fleet's packet rate exceeded its bound |
| 7 | A phone exceeded P8. Those that were read had no flow, and kept trying to handshake, some across the app's restart |
| 7 | A message took over 5 s |
| 2 | In two cells, a phone's downlink had not recovered 60 s after the last fault. Not traced |
| 1 | I7: a prompt followed another after 305 ms instead of 500, just after cluster time had stepped back an hour (7036097). Not traced |
| 4 | I7, wrongly |

None violated P1, P3, P4, P5 or P7.

**The false alarms.** In three, the check compared a token's sequence number with an echo of another client epoch. That is corrected. In 7051433, a token had validated the phone's address,
and an attacker's copy of the phone's next answer arrived before the original; the check took the acknowledgement between them for one to an unvalidated address. It still does.
Before this run, 6000148 had shown that the check read the clock of another worker than the receiving one.

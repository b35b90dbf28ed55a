# Second review of changed tests, and the promise check

**Problem.** Someone other than its author must check that a changed test is as strict as before. This entry is **model-reviewed**: a model that wrote no
product logic read the edits to existing tests, scenarios and checks from 7ae603a to **60c61b4**, and no person has. That model wrote the checker changes
of 0451, so nobody else has reviewed those.

## Restored after the review

| Change | Now |
|---|---|
| The test that a heavy identity is refused first went with the old admission | `uplink_scheduler_test` has one |
| `small/gateway-call-overload` had no minimum of completed calls | 130 a second |
| A dead phone's BYE got 60 s instead of 20 s with OpenSIPS | 20 s. Only the new Kamailio case has 60 s |
| The remaining keepalive overload allowed a p99 of 50 ms instead of 40 ms | 40 ms, with less CPU time |

## Weaker than before

| Change | Remark |
|---|---|
| `congestion/keepalive-overload`, which failed, is deleted | Its phones lost every listed proxy, which P2 does not cover. No scenario now offers a whole core three times its keepalives |
| The gateway scenarios assume 80,000 and 4,000 messages/s instead of 100,000 and 6,000 | Entry 0411 measures both. Our own single runs at 10% of a core gave 4,000 to 5,000, for 701cdaf too, so the small scenarios' 85% may be only 70%. The earlier build's full capacity was not measured |
| A call's ring delay excludes a pause of under 0.75 s | `gateway-pauses` had required 250 ms through a pause of 500 ms. It applies to any node's pause, and concerns no promise |

## Justified

| Change | Reason |
|---|---|
| P8 credits a discovered proxy's first epoch, once for each phone | The protocol states that constant |
| The network audit parses datagrams out of TCP segments | P8 counts datagrams, not retransmitted segments |
| A simulated proxy's FIN outlasts a radio gap | A real kernel retransmits it |
| After 60c61b4: the simulator does not count REFUSAL as unprompted | It answers a fragment of the phone |
| The tests of the gateway's overload levels, and of the proxy's alert rate and loads | They asserted replaced mechanisms, and the new ones have tests |
| An anonymous INVITE is matched as the first with a new Call-ID | The gateway replaces that header |
| The theft tests, the rolling upgrade, and phones left ringing | Stricter: real Kamailio, and no exemptions |

Five of the 17 mutations no longer applied. After their update, the checker caught all 17 at 2318a1d.

## The promise check at 60c61b4

One run each.

| Check | Result |
|---|---|
| Message audit | Passes, with 82,415 messages |
| Network audit | 8 of 8 cases pass: three zone cuts, three cut links, and radio gaps with two gateway faults. The other 22 were not run |
| `scenarios/faults` and `membership` | 67 of 67 pass |
| Call audit | **Fails** in a valid run, whose largest lag was 11 ms: one callee was left ringing |

That call was placed during the outage of 20 s. Its phone sent CANCEL at the first provisional response, 0.3 ms before the carrier read the INVITE. The
CANCEL got 200 after 2 ms, but never reached the carrier, and the INVITE got no final response. Since 01a2380, Kamailio sends its 100 before
`t_newtran()`, so a prompt CANCEL can find no transaction. That fits the times, but we did not reproduce it. The audit had passed at 5be7ad3, which has that change too.

`short-nat-timeout` passed here, but failed once at 5be7ad3, and that cause remains. After a NAT rebinding, an idle phone's only retry was answered by a
challenge that the network lost. Nothing repeats either, so eight messages for it were lost before its next round.

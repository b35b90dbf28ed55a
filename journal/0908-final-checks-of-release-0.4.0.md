# Final checks of release 0.4.0

They ran on 40a9916, on one 32-vCPU machine. The product's only later change frees one buffer (0907), and the scenarios of `congestion/small`, `calls` and `takeover` had it.

| Check | Result |
|---|---|
| Seeds 1 to 100,000 (just before 0907) | Pass |
| 100,000 new seeds from 13000001 | Five fail, and are expected failures, not traced. Three of them also fail at 006aafc. |
| `scripts/sanitize`; `scripts/fuzz 10` | Pass |
| Upgrade tests | Pass from 0.1.0 and 0.2.0, and at 1bf984a from 0.3.0 |
| `faults`, `membership`, `partitions`, `radio-gaps`, `calls/small` | Pass |
| `overload` | `misbehaving-phones` fails its p99 of 52 ms, with 60 and 155 ms, and with 101 ms at 006aafc. The others pass. |
| `congestion/network-*` | `long-outage` and `outage-six-proxies` fail. `surge` failed two of five valid runs, as did 006aafc. The other three pass. |
| `congestion/small`, all at once on two vCPUs each | `gateway-burst` passes, `successive-faults` is invalid, and ten fail. |
| `calls` | `zone-kill` and `gateway-kill` pass. `core-kill` fails: one call's added delay was 252 ms. Twelve were not run. |
| `takeover` | `kill` fails: it loses nothing, but repair takes over 41 s. So does 0.3.0 on this machine. Ten were not run. |
| The other `congestion` scenarios, and the slow tests of known misses | Not run, for lack of time |

**Small congestion scenarios.** I suspected the slower tables of 0641 and the smaller segments of 0813. In three alternating runs on an otherwise idle machine, `gateway-overload` delivered 135,932 to 158,215 messages,
and 140,780 to 153,902 at 006aafc; both builds fail it. `gateway-surge` failed three runs, and two of three at 006aafc. `worker-surge` passed all six. The other failures were not compared.

**A mistake with the slow tests.** I ran them beside the simulator's seeds, at a load average of over 60, and 17 failed. Twelve of the 13 failed network audits exceeded the recorder's lag limit, which makes a run invalid.
The other, `core-core-both`, was just under it, and saw too many unprompted datagrams; that is untraced. On CPUs of their own, 16 of the 17 passed, and one audit ended as the expected failure of P8.

**A replay that seemed to be accepted.** A tester's (a model's) recorded check reported that a proxy had accepted 1 of 1,128 repeated datagrams, and it recurred in about one run in ten. The datagram was always a new flow's first keepalive.
Keepalives and messages have separate sockets, so the proxy can read the REGISTER first, and it then drops the keepalive unopened as `coalesced`. The copy is therefore its first acceptance, which P4 allows.
In 21 further runs, the one with an accepted copy was the only one with a coalesced datagram.

The same check saw one REGISTER of a library get 200 and later 500. A copy had waited on an isolated core node until after the phone's next REGISTER, so the 500 is the documented answer, and the bindings agreed.

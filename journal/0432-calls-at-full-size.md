# Calls at 2,000 a second

Every scenario of `scenarios/calls` ran alone on a 32-core VM, with three gateways and three Kamailio nodes. Each row is its latest run, and they are of
three commits. Steal is the highest 5 s sample of `vmstat`. In the reports that we read, no request executed twice, no callee was left ringing, and no phone handshook again.

| Scenario | Verdict | Calls | Failed, all with an exemption | Longest added delay until ringing, exempt calls included | Steal |
|---|---|---|---|---|---|
| `gateway-upgrade` | Passes | 159,578 | 0 | 11 ms | 5% |
| `gateway-kill` | Passes | 89,619 | 0 | 470 ms | 7% |
| `gateway-pauses` | Passes | 109,690 | 0 | 3.6 s | 29% |
| `gateway-without-proxies` | Passes | 109,690 | 0 | 3.4 s | 8% |
| `gateway-hang`, `gateway-power-loss`, `gateway-without-core`, `core-kill` | Pass | | | | |
| `core-hang` | Passes | 109,690 | 15 | 20.6 s | 20% |
| `core-maintenance` | Passes | 89,619 | 0 | 31 ms | 7% |
| `zone-power-loss` | Passes | 89,422 | 5,476 | 4.8 s | 19% |
| `zone-kill` | **Fails P8**; meets the calls' goals | 89,422 | 4,292 | 1.2 s | 14% |
| `two-zones-dead` | Passes | 99,707 | 4,735 | 4.9 s | 7% |
| `access-outages` | Passes | 139,451 | 3,250 | 23.5 s | 17% |
| `voicemail` | Passes; voicemail within 5.8 s | 60,085 | 0 | 11 ms | 7% |

For the row without figures we have only the exit status, because the VM was released before we had copied the reports. An earlier `core-kill` also passed, at 11% steal:
407 of 109,690 calls failed, all ringing on the killed node, and calls outside the recovery rang within 25 ms. Entry 0303's failures of that scenario did not recur in these two runs.

## Failures on the way

| Scenario | Failure | Cause | Change |
|---|---|---|---|
| `two-zones-dead`, twice | 12 and 17 of 24,000 phones had no second route for up to 68 s | Their histories show that they ignored the minority's route list until both dead routes had failed, and the budget paid one probe a round | The client accepts that list sooner. The slowest repair is now 32.6 s |
| `gateway-without-proxies` | 13 calls rang after 250 to 292 ms, as in entry 0345 | A call within 100 ms of the previous search for its phone waited 250 ms for the next. A unit test took 251 ms | The gateway reuses the result, and answers 503 at once |
| `gateway-pauses` | 304 calls rang after up to 536 ms | The checker allowed 250 ms through a gateway that was paused for 500 | It subtracts the overlap with such a pause, and excuses nothing else |
| `access-outages` | 106 violations of P8 | The checker credited no epoch without a node's change, but a phone had discovered a proxy during its own outage | It credits each discovered proxy once |

## Open: P8 in `zone-kill`

Both runs failed, with 357 and 246 violations. Runs at 200 and 450 calls/s passed. We read one history. That phone got a new route list 0.17 s after the fault, and
probed the MTU six times while its messages for the dead core node timed out. It sent 13 datagrams in 11.9 s, which is within the bound if the list's 4 are credited, and just
over it otherwise. The checker credits a list only if its thread already knows of the node's change. So we suspect that the thread learns of the crashes late, while the injector waits
for a large Kamailio to exit. That is not confirmed.

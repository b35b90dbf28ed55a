# Workers under the load of a repair

## Roofline

Written before the runs. A batched receive and reply cost 4 to 7 us in the kernel, and about 1 us of our own (0174), so take 6 us for an
exchange, 4 us for a send alone and 2 us for a receive alone.

| Work | Steps | Worker time |
|---|---|---|
| Keepalive | One exchange | 6 us, or 170,000 a second |
| New route | Alert; two exchanges; a store read, two key derivations and table inserts, about 6 us; confirmation | 24 us |
| Resync with a restarted proxy | Prompt; three exchanges; a store read | 28 us |

| Case | Work | Floor |
|---|---|---|
| One of nine proxies crashes | 200,000 new routes at each of its zone's two others, which have 0.75 cores spare | 4.8 s at 18 us, plus 1 s for detection and round trips. One worker cannot quite meet 5 s; two can |
| `mobile-takeover.toml` | 500,000 at each survivor, with 0.65 cores spare | 18 s |
| `overloaded-takeover.toml` | 800,000 at each, with 0.45 cores spare | 43 s, which is more than a keepalive interval, so the workers saturate without any alert |

A message waits for at most one iteration of the worker's loop, which has 256 control datagrams and 128 records: 2.3 ms.

## Cost

On a 32-vCPU AMD EPYC VM, a saturated worker answered 170,000 keepalives a second, as predicted. With 25 of the vCPUs busy, it opened only 20,000 new
routes a second beside its normal load, against a predicted 42,000. The profile is flat: 56% is in the kernel, 40% in `sendmmsg`, and no function has 3%.

## `takeover/kill.toml`

Three alternating runs of each build. The third pair's host was overloaded.

| | 701cdaf | 723c811 |
|---|---|---|
| Takeover p99.9, worse direction | 39.2, 10.0, 22.7 ms | 9.5, 8.8, 10.3 ms |
| Slowest message | 495, 12, 294 ms | 15, 65, 446 ms |
| Handshakes admitted during the repair, of 500 a second | 62, 235, 41 | 501, 495, 353 |
| Phones repaired after the 35 s of P2 | 0, 0, 0 | **0, 33, 603** |

Two runs of f48959f had a takeover p99.9 of 9.7 and 9.6 ms and no message slower than 15 ms, but 905 and 87 phones repaired late, the last after 41 s.
**That is an open regression:** 701cdaf passes this scenario. We did not trace it. Probably the scan overshoots, the socket for new routes drops a phone's
first contact and its retries, and the phone then waits for its next round. 701cdaf queued them all, and refused most handshakes meanwhile.

## `takeover/overloaded-takeover.toml`

At f48959f, no message was lost, the slowest took 15 ms, and takeover p99.9 was 9.0 ms (one run; 0330 has the steps). The workers are saturated
for about a minute, so 512,000 phones repaired their routes late, the last after 82 s, and 8,700 new phones waited over 15 s. The checker fails the run for both.

## `takeover/successive-faults.toml`

One run each, of 4.3 million messages. The client changed between them too.

| Build | Lost | Takeover p99.9: pause, crash | Generator's largest lag then | Repair after the crash, p99 |
|---|---|---|---|---|
| Four sockets; 12 generator threads (invalid after the restart) | 3,884 | 32, 62 ms | 18 ms | 11.8 s |
| Answers to a prompt or resync use the socket for path checks; 16 threads | 7 | 13, 15 ms | 7 ms | 12.0 s |
| Half the control datagrams per iteration, and half the store reads (invalid after the restart) | 0 | 20, 20 ms | 9 ms | 41 s |
| That, with two workers per proxy (invalid: no cores were left) | 1 | 660, 406 ms | 546 ms | 7.8 s |
| f48959f: reads as before; waiting loads count as overload | 1 | 30, 33 ms | 17 ms | 10.9 s |

- The first row's losses followed the restart of all proxies: a called phone's two keepalives were dropped with the periodic ones.
- **Wrong guess:** that fewer reads at a time would shorten the tail. They moved the queue from the sockets to the loads, where the level did not see it,
  so workers kept admitting handshakes and TCP streams.
- The tail is two to three times the generator's lag in the one-worker rows. One machine cannot show whether the proxies meet 10 ms here.

**Misses** at f48959f: the lost message, the tail and the repair times; the datagram rate is 17, 37, 54 and 2% above normal in the four windows, against
10% (0331); three phones exceeded P8; and 54,000 new phones waited over 15 s, although each window admitted over 90% of the churn.

## Workers at their limit

`limit_cpu` costs this VM most of the share that it grants: at 24% of a core, a worker handled 11,000 datagrams a second. The scenarios in
`congestion/small` were therefore overloaded before their fault, and we calibrated `congestion/limited` by lowering the limit in steps. Two runs
each, up to 723c811:

| Scenario | Messages from 15 s after the cause | Phones whose routes recovered late |
|---|---|---|
| Surge | None lost, p99 under 500 ms | 0 and 6,359 of 300,000 |
| Outage | The same | 20,820 and 31,897 |
| Surge, 10x messages | The same | 0 and 36 of 120,000 |
| Outage, 10x messages | The same | 2,181 and 1,091 |
| Five times the keepalives that it answered | None lost at all; p99 16 and 21 ms | |

No phone handshook. The runs with 10x messages are invalid, because phones' TCP attempts used up the generator's 20,000 file descriptors.

`congestion/keepalive-overload.toml` reaches its overload by killing ten of twelve proxies, and fails: 773 messages were lost in its window. Most phones have
lost both routes by then, and new routes come last. Its generator also falls behind.

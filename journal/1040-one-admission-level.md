# One admission level for a gateway's overload

**Problem** ([0410](0410-one-admission-queue.md)). A window on each trunk, a queue in each proxy, and timeouts that fell with a median refused
requests after they had waited: up to 4.7 s at the onset. The core had eight times the share of the phones. At ten times the capacity,
refusing the core's requests took all of the worker's time, and they were still being refused 5 s after the overload.

## The model

1. The worker reads all input at once. New requests of both directions wait in one queue, behind phones' other messages. Acknowledgements never wait.
2. The queue's length and the measured time per request predict a delay.
3. Each class's admitted fraction halves with every 15 ms beyond its target. That is all the control: the queue is the only integrator, and an
   exponential gives the loop the same time constant at 1.2 and at 10 times the capacity.
4. The fractions go to the proxies, which apply them to a hash of the message ID. Both proxies of a phone thus refuse the same messages.
5. A request is refused when it arrives, or served. So a burst may wait for seconds, and a refusal is still prompt.
6. A burst allowance of 3.6 s raises the targets, and is used up while the delay lasts.

## The limit

If a refusal costs the fraction `r` of forwarding, and half of a load `L` comes from the core, the goodput is `(1 - r L / 2) / (1 - r / 2)`. 85% at `L` = 10 needs
`r` below 0.033. With 10% of a core, 0.4.0 refused about 15,000 or forwarded about 5,000 requests a second, so `r` is about 0.3, and reading and framing
alone exceed 0.033. No gateway can meet that goal alone. A refusal therefore tells the core which percentage to send, as RFC 7339 does. That RFC's
parameters do not say what the core has applied, so the gateway would refuse the same fraction again. The core here states it in its Via.

## Result

![Goodput against offered load](1040-goodput.svg)

`bench/gateway_overload.py`: one worker with 10% of a core, 800 bytes a message, half in each direction, round trips of 20 to 300 ms. One run of each, on three
exclusive CPUs of a saturated machine, whose speed varied by a factor of two within minutes. The loads therefore take turns every 4 s. They are multiples of 3,500/s
(3,000 in the last row), so for the new design they were about a quarter higher than their names say.

| Messages/s; uplink share | 1.2 | 2 | 3 | 10 | Refusals at p99, with the round trip |
|---|---|---|---|---|---|
| 0.4.0 | 3,140; 45% | 3,298; 29% | 3,234; 21% | 71 | 354 to 1,007 ms |
| New | 2,652; 50% | 2,831; 51% | 2,722; 51% | 2,774; 49% | 303 to 307 ms |
| New, with a core that ignores its limit | 2,472; 50% | 2,591; 50% | 2,414; 49% | 395; 55% | 303 to 307 ms |

**The new design's best goodput was 14% lower** in this pair, and we cannot say how much of that is the machine. A profile is flat. The queue's copy, parse and memory shares take
about 5%. The gateway also reads both copies of each uplink message, and half of its goodput is now uplink.

## What failed

| Attempt | Result |
|---|---|
| The core applies the percentage for 500 ms | A limit cycle in the virtual-time test, with 38% goodput at a tenfold downlink: the expiry floods the gateway, which then states 2%, and no refusal tells the core of the recovery. The percentage now doubles every 100 ms |
| The gateway states 1.5 times its mean fraction | The fraction's peaks went to the uplink alone, which got 60 to 80% of the goodput. A fraction may now exceed its mean by only 30% |
| Priority by targets alone (10 and 40 ms) | A flood of calls held the delay at 65 ms, which refused 43% of other requests. A class now ignores the delay that later ones cause |
| Proxies relay retransmissions during a burst | Duplicates doubled, and goodput fell by a quarter. They now refuse one that is younger than the queue's delay |
| All expired requests are refused in one batch | A heavy user's starved excess delayed the others by 0.5 s. They now count against the batch |
| The gateway drops a phone's request 500 ms beyond the level's delay | What the trunks held at a surge's onset came back as retransmissions, and refusals lasted for 11 s after a surge of 2 s. It now serves them, and refusals end after 5 s |
| Established calls pass the queue, and proxies drop their messages after 150 ms of unread input | With calls at 1.8 times the capacity, acknowledgements waited behind them, admitted calls failed, and some rang after 16 s. They now have a queue, and are dropped only at 3 s |
| That queue has strict priority | Admitted INVITEs starved for 4.9 s. New requests now get a quarter of each batch, and the slowest call rang after 0.8 s |
| A phone's call is a new call on its way to the callee too | 1,409 of 11,000 calls went to voicemail, which cost as much as completing them |

Not built:

| Option | Reason |
|---|---|
| CoDel itself | It drops at the head, after the wait, and its rate grows with the square root of time. It is made for senders that slow down |
| A refusal frame from the gateway | It names only a message number, so a phone that has just restarted could take it for another message's |
| A rate for each trunk | It needs each trunk's demand. A fraction needs nothing |

## What remains

- When an overload of over about four times the capacity begins, reading takes most of the time: in the first two seconds of a tenfold surge, the worker forwarded under half of its normal rate. The prediction
  misses what is unread, so up to 6 s of work is admitted, and refusals continue for 5 s after a surge of 2 s. A shorter allowance would lose the bursts that P2 covers. Only a window would tell a proxy what is unread.
- While the allowance is being used up, some refusals took 3 s. We did not trace them. A busy phone's requests then wait for its congestion window.
- Admission of calls still oscillates, with a period of about 12 s, because a call causes its work seconds later. The calibrated `gateway-call-overload` completed 93.5 calls/s, of a goal of 94.
- At 85% of the measured capacity, the surge scenario lost messages from 15 s later in two runs of earlier builds, and none in one run of the final one. The outage scenario lost 2,285 in its one run. The surges' losses began when the worker's throughput fell below the load, on a machine whose other CPUs were saturated.
- With 95% downlink at five times the capacity, one run on shared CPUs delivered 77% of the calibrated goodput. The core sends about 1.5 times what is admitted, which by the formula costs 15%.
- The full-size scenarios were not run.

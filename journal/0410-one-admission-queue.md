# One admission queue for a gateway's overload

**Problem** (0312). A worker let 4 s of input collect in its sockets, and then entered a mode with a dozen thresholds. Nothing can overtake
in a socket, so the core's probes timed out, Kamailio closed the connection, and CANCELs were lost. The mode refused by a percentage even while
the worker had time, and its own refusals kept it on.

## The model

1. A worker keeps its sockets nearly empty, and takes less new work while input waits there for over 20 ms.
2. Each trunk has a window that this signal controls, so phones' excess waits in the proxies, where it costs the gateway nothing.
3. The worker always reads the core: new requests wait in its own queue, and all other messages pass them.
4. Both use one kind of queue, which serves by priority and age, merges copies, and refuses only what has waited longer than a timeout.
5. That timeout is 4.75 s, falls to 50 ms once long delays have outlasted any burst, and recovers when the backlog ends.

Nothing is refused while the worker could serve it, so no state sustains itself. The pauses of reads, the shed percentage, the delay
prediction and the 3 s retransmission timeout are gone.

## Cost

Forwarding takes 11 to 14 us, with a flat profile. If refusing the core's request costs the fraction `r` of that, and the core gets the share `d` of
the goodput, twice the capacity in an equal mix leaves `(1 - r) / (1 - r d)`. With warm caches, framing takes 0.21 us, each of two parses 0.29, the response 0.27
and the queue 0.12. In runs, `r` appeared to be 0.2 to 0.6, which the host's varying speed hides. With `r` = 0.25, equal shares give 86%, and 8 to 1 gives 96%.
A refusal without a parse could save only about 0.6 us, and was not built.

## Steps

Each row adds to the previous one. "Small" is a gateway with 10% of a core, on a shared machine. [0411](0411-gateway-capacity.md) has the final runs.

| Design | Result |
|---|---|
| Windows; equal shares for both directions; in each queue, turns by identity, and a timeout that falls while anything waits 25 ms | No phone left ringing, and no admitted call failed. At 180,000/s, about 69,000 of 90,000 were delivered |
| Its proxy queue had 32 MiB, like a trunk | It overflowed without refusals, so phones retransmitted for 10 s: 330,000 drops/s for 60,000 messages/s. Now 256 MiB |
| No probe after a lost reply | The simulator found windows that never reopened, in 2 of 12,000 seeds |
| Strict priority | A few phones that mark nothing could starve all new calls (by reading). An identity's excess now waits last |
| Four requests of the core for each of a phone | Small surge and outage failed 3 of 5: ordinary delays of 25 ms kept the timeout at 50 ms |
| Eight; the timeout falls only above 0.5 s, and recovers when its queue is empty (93736f3 is the last commit with it) | Refusals took 1.0 to 3.4 s at p99, because the core's queue filled late and began with its own long timeout. Turns put a short backlog's whole delay on the busiest phone, which lost messages at 85% load |
| One timeout for the worker, reset when the backlog ends; service by age | Messages passed 8 of 9. But calls cause their work seconds later, so their overload has gaps of 3 s, after each of which new calls waited 5 s |
| **The timeout stays at 1 s for 10 s** | 12 of 12 small runs passed |

Not built:

| Option | Reason |
|---|---|
| A window from the trunk's round-trip time, as in TCP Vegas | A lasting rise of the network's delay would look like a queue. The gateway knows its own delay |
| CoDel's switch from a long to a short timeout | A surge's backlog would be refused in one batch, of over a second |
| Last in, first out | With a timeout of 50 ms, the order hardly matters |
| TCP backpressure towards the core | It blocks the probes and CANCELs |

## What remains

- Until the timeout falls, an overload looks like a burst. Phones retransmit what waits, so the proxies' datagram rate triples for about 7 s.
- Admission of calls still oscillates, with a period of about 10 s, although the worker stays busy.
- Close to its capacity, a worker's whole deficit delays the uplink, because the core has the larger share.
- One trunk with a lasting backlog lowers the timeout of all that worker's queues.
- If the core's new requests alone exceed the capacity, each refusal takes goodput. We did not measure that again.

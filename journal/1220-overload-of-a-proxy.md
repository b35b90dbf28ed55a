# The overload of a proxy's worker

**Problem** ([0330](0330-one-overload-level.md)). A saturated worker emptied its message socket unread, acknowledgements included, and nothing limited the downlink.
At 1.2 times its capacity 9% of the uplink arrived, and phones took the silence for blocked UDP. Under forged datagrams it spent its time reading what it then discarded.

## The limit

A gateway's refusal costs a quarter of forwarding ([1040](1040-one-admission-level.md)). A proxy's needs the same two system calls and the same cryptography as serving, so we estimate
its cost `r` at 0.7 to 0.8. With half of a load `L` from phones, a worker that answers every request has a goodput of `(1 - r L / 2) / (1 - r / 2)`: 46% at `L` = 2, and nothing at 3.
A drop in the kernel is free, but silent. **So goodput and a prompt refusal are both possible only if the phone refuses for itself,** from something that it has heard recently.

A phone hears from a saturated worker `C / N` times a second, for a capacity `C` and `N` phones, and may trust that for about 1 s, if no refusal is to follow the overload by 2 s.
With 500,000 phones and 150,000 messages/s, most requests come from phones that have heard nothing in that second. No design can then tell 99% of them promptly and keep 85% of the goodput. This one keeps the goodput.

## The model

1. The worker reads everything at once. Only fragments of new requests wait, from both directions, in one queue. Its predicted delay feeds the gateway's `OverloadController`.
2. `SenderAdmission` makes one slow level of that, for gateways (on the trunk) and phones (in six spare bytes of each datagram). `MessageSender` applies it in both: a request takes a route that admits its hash, or is refused.
3. The worker refuses what uninformed phones still send, up to 8 for every 100 served fragments.
4. A datagram's first byte has five bits of the hash, and a socket filter drops the rest. It passes more last fragments than others, so refusing a message of 55 fragments costs one datagram.
5. A timeout ends a request that the route's last level would refuse, so the excess does not return as retransmissions.
6. A socket with a backlog shrinks to what the worker reads within its delay limit. That replaces `QueueDelayLimiter`.

The queue holds decrypted fragments, so forged datagrams lower no level.

## Result

![Goodput against offered load](1220-goodput.svg)

Every run had CPUs of its own on a saturated machine, whose speed varied by a quarter within seconds, and ran once. Two proxies have 10% of a core each, and round trips are 20 to 300 ms.
The first two rows are `bench/gateway_overload.py --role proxy`, which changes the load every 4 s, and counts a downlink message when it is acknowledged. The run of 0.4.0 is invalid from its first tenfold step, where
the generator fell behind its retransmissions. The others are the scenarios `congestion/small/proxy-*`, from 3 to 7 s after each step.

| Messages/s; uplink share | 1.2 | 2 | 3 | 10 | Refusals at p99, with the round trip |
|---|---|---|---|---|---|
| 0.4.0 | 2,133; 56% | 1,884; 52% | 1,334; 50% | 782; 51% | None. Up to 1,700 TCP connections a second |
| New | 14,245; 48% | 14,719; 48% | 12,202; 49% | 13,698; 49% | 1.2 to 1.8 s. No TCP connection |
| New, with longer steps | 14,050; 48% | 11,660; 48% | 10,680; 46% | 10,680; 47% | 2 s in the first step, and then under 0.5 s in most seconds |
| New, 60,000 bytes a message | 186; 51% | 189; 50% | 204; 51% | 258; 51% | 1.2 s in the first step, and then 330 ms in most seconds |

The measured capacities of the last two were 13,335 and 205, so **small messages missed the goal of 85%,** with 83% and 80%, and every row missed that for refusals. From 2 s after the tenfold load, 5 of 21,600 small messages and no large one were
refused. With a level that rises faster, a second run of `proxy-overload` delivered 14,260, 14,680, 15,540 and 16,220 messages/s,
48% of them uplink, for a measured capacity of 14,406. It still refused 3 of 23,000 too late, and its first step's refusals took 2.9 s.

`congestion/small/forgery-steps` sends 90,000 forged datagrams/s to one worker that examines about 42,000.

| | Examined per second | Delivered of 200 messages/s | New TCP connections a second |
|---|---|---|---|
| 0.4.0 | 2,500 to 6,000 | 109 | 60 to 220 |
| New | 36,000 to 44,000 | 200, at a p99 of 2 to 5 s | 0 to 3 |


## The control loop

`sender_admission_test.cc` closes the loop in virtual time, with a worker of 10,000 messages/s and round trips of 20 to 300 ms. These are the lowest goodputs at 1.2 to 10 times the capacity, with 5,000 phones.

| Level for phones | Both directions | Only uplink |
|---|---|---|
| The mean of the controller's fraction, over 1 s | 0.91 | 0.62 |
| An integral term, and a weak proportional one; refusals adjusted slowly to their budget | 0.82 | 0.70 |
| The same with a hard budget | 0.89 | 0.77 |
| With less margin between the worker's level and the phones' | 0.89 | 0.85 |
| With the last queue delay in a phone's timeout even after its level has expired | **0.93** | **0.88** |

| Phones, in that last design at ten times the capacity | Goodput | Failures that the sender learns after over a round trip and 200 ms |
|---|---|---|
| 1,000 (the row before) | 1.00 | 0.0% |
| 5,000 | 0.93 | 4% |
| 30,000, the ratio of a production worker | 0.94 | 34% |

## What failed

| Attempt | Result |
|---|---|
| The controller's fraction as it is, in gateways, worker and filter | It swung between 0.01 and 1 each second, because an admitted message's acknowledgement costs half of its time a round trip later. Refusals took a quarter of the time |
| The time since the socket was last empty as its delay | It rises while the backlog falls, so the level went to 0 after every peak. It is now the queued bytes over the read rate |
| Gateways follow the fast fraction, and phones its mean | A gateway chooses the better of two swinging proxies, and took 70 to 80% of the goodput. With peaks capped, the phones took 60 to 75% after each step of the load. Both now get one level |
| The level jumps to 1 when the queue is empty | A limit cycle at eight times the capacity, with seconds of 12% goodput |
| Unread trunk input is not counted | A tenfold downlink admitted 16 s of work |
| Senders retransmit at their usual timeout during a burst | Each retransmission entered the other proxy's queue, and the first 7 s delivered 39% of the capacity |
| OVERLOAD on any TCP stream | It exceeded I7's amplification bound in 3 of 330 simulator seeds |
| The `worker-*` scenarios scale their CPU limit to what a proxy uses under a higher one | A worker batches less until it fills any limit. The result was 11.8% of a core for an assumed 3.5%, and the surge was then no overload. Removed, so they still assume a machine |

Not built:

| Option | Reason |
|---|---|
| A socket of their own for new requests | An acknowledgement that overtakes two copies of a large message pushes the first out of the replay window of 64 |
| Dropping other epochs in the kernel | After a restart, every genuine datagram has one, and a forger can copy the right one |
| Senders hold a burst, instead of the worker's queue | It would end the gap below, but a burst of 100 ms would then wait for timeouts |

## Links after an outage

[1180](1180-review-of-changed-checks.md) found the limits of `congestion/network-*` raised. They cannot be restored: before any fault, a proxy of `network-outage` receives 235 packets/s, of which 178 are phones'
and the rest mostly pings, against the old limit of 200. At the old 580, `network-outage-10x-messages` is 88% loaded, and failed five runs of five, with 0 to 23 messages lost after the recovery time.

`network-outage-six-proxies` lost 51 and 88 messages at d29c8cd9, and 0 to 2 with this design. What kept its links full were 100 discoveries a second from phones whose routes worked, each with a store read and a new route.
A congested proxy now ignores those on UDP. Two runs then lost nothing and met the delay bound, but 1 and 5 admission checks timed out. Leaving phones their second copies on a congested link was worse in single runs of the two scenarios, with 2 and 23 lost instead of none.

## What remains

- The burst allowance is the gateway's. When it runs out, 1 to 3 s into an overload, the worker has seconds of admitted work, and refuses nearly all new requests while it serves that. Refusals take seconds until then.
- A phone that has heard no OVERLOAD still takes silence for blocked UDP. `small/worker-surge-10x-messages`, with 30,000 phones, passed its one run, but had up to 4,800 TCP attempts a second during its surge, and delivered almost none of the messages sent in its fourth second.
- `small/worker-outage-10x-messages` lost 3,572 messages after its recovery time. `small/keepalive-overload` and `small/overloaded-takeover` passed once. The other `worker-*` scenarios and the full-size ones were not run.
- Phones of 0.4.0 send no labels and ignore the level, so the worker reads all of their excess.
- A phone that needs TCP for its MTU is turned away, like any other, by a proxy whose link is congested and which still has its UDP path.
- The kernel can drop only short datagrams and impossible headers. A forger who copies a header costs a decryption, so beyond the worker's rate genuine datagrams are dropped in proportion.

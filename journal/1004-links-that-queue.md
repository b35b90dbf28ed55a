# 1004: Links that queue

[The first full-size run](1002-routes-on-machines.md) collapsed behind queues, and so did `routes/deep-queues` on one machine.

## Where the queue is

**Question for a few machines.** Is the queue at the sender or the receiver, and do all peers share it? That decides what a proxy can measure.
[A probe](alternatives/1004-link-probe.cc) sent rising rates of 80-byte datagrams to a machine with 8 CPUs, while one more peer sent 100 a second. These are single runs.

| Senders | Received in all, with no queue | Beyond that | The light peer's delay meanwhile |
|---|---|---|---|
| 3 | 250,000/s | One sender's packets waited 0.7 s, and the others' 2 ms | 1 ms |
| 48 | 100,000/s, beside 35,000/s sent | At most 150,000/s, after 0.6 to 0.9 s | 5 to 9 ms |

Packets of 1,300 bytes passed at the same rates, up to the 174,000/s that were tried. So these links have a queue for each peer, and cost more with more peers, not with more bytes.
**Trunks, which are light peers, cannot see the queue of the phones' packets.** The least delay of any trunk was the wrong signal, as loss alone had been.

## The signal

| Option | Result |
|---|---|
| The trunks' delay | Blind, as above. Kept for the outgoing direction |
| Stolen CPU time | Not a limit by itself: one proxy had no queue with 3 CPUs stolen, and 0.5 s with 4 |
| Round trips to phones | A proxy does not know a phone's usual one |
| **A keepalive's timestamp against its arrival, relative to that flow's earlier ones** | Chosen. A sample of 4,096 flows a worker needs no memory in the flow |

[1001](1001-admission-and-shares.md) rejected what phones report, because they can lie. This takes the lower quartile, and each sampled flow once an interval, so three quarters of a worker's phones would have to agree.
A keepalive that starts a round may wait for the radio, so it has a baseline of its own.

## The control

A share acts within a round of 30 s, and a queue fills in 8. But a phone asks for its plan before it sends the round's other keepalives, so a plan that drops a route **without a CLOSE** lowers that proxy's
packets at once. The admission level now continues below zero, and evicts open routes: third ones from 0.1 s of queue, and second ones from 0.7 s.

`deep-queues`, cut to 120 or 170 s, on a busy machine:

| Change, each added to the previous | After the zone's loss |
|---|---|
| None | Collapses in 25 s |
| The keepalives' delay, and eviction | **Collapses in 10 s** |
| Each proxy publishes a rate of new routes, and each planner keeps to its part | 0 of 45,410 lost; queues under 0.8 s; 1.10 times the packets |

**Eviction alone made it worse.** One proxy shed 1,100 phones a second. Each opened a route at a neighbour, for three to five packets, and the neighbours' admission was still 100%. They then shed too. A probability cannot
bound a surge whose size is unknown, and feedback needs 3 s. A rate bounds it before the first packet, and replaced the integrator that had paced third routes.

Two wrong guesses on the way: that messages' retransmissions were the amplifier, when their frames rose by under a half; and that the estimates of 2,900 on a link of 2,000 came from its burst. They counted reads that had timed out.

## Three eighths on 36 machines

**Question.** With shared trunks and this controller, does a cluster whose proxies, stores and gateways each have their full load survive the deployment's faults? Three eighths is the smallest
size with three proxies and two gateways in each zone.

One run of `deployment-three-eighths` lost **0 of 7,000,673 messages**, with no new handshake and 1.13 times the packets. It is invalid, because three generators with 3 to 4 CPUs stolen dropped 10,000 packets in an interface's queue.

- One proxy had 2 to 5 CPUs stolen throughout. Its capacity moved between 44,000 and 81,000 packets/s within seconds, and it evicted and readmitted in turn, at a share of 80 to 100%: the relief of an eviction looked like spare capacity.
  The share now falls for as long as there is a queue, and regains that eight times more slowly.
- 877 messages reached the core twice while a gateway was slow.
- Takeover p99.9 was 586 ms at the crash and 1,409 ms at the zone's loss, against 143 ms without a fault.

[1005](1005-full-size.md) continues at full size.

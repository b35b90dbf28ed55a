# 0090 The deterministic simulator

**Problem.** A scenario on real processes takes half a minute and tries one interleaving. The bugs that remain after such tests
need three or four coincidences, so we wanted 100,000 schedules, each reproducible.

## Choices

- **Judge from outside.** The checkers hold the flow secrets and decrypt what crosses the network. Reading a worker's replay window
  would have been shorter, but it shares the worker's mistakes. P4 became a count: a frame may appear on trunks as often as distinct
  authentic datagrams carried it to any proxy.
- **Four profiles, not one.** Under arbitrary faults, deciding whether P2's conditions hold needs a second implementation of the
  protocol. Two profiles satisfy the conditions by construction and check the 5 s bound; two check only safety and recovery.
- **Each fault is off in many seeds.** 25% loss in every seed would mask what a drain does to an otherwise healthy flow.
- **Real cryptography.** Stubs would need a test seam in the product. The aim was 5 ms of CPU per seed. We measured 7.5 ms, and
  9 to 12 ms after adding the store profile, for 23 simulated seconds on average on a busy machine. We did not profile it.

## Bugs found

The first 600 seeds all passed; the next 5,000 had 7 failures. Seed numbers refer to the simulator of that time.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 4469 | P4: a phone accepts a resync twice | Once its unlisted route was removed, a replayed discovery resync added it again, with no minimum echo and a dead epoch | A discovery is answered once |
| 810, 1986 | P2: a drain strands phones | The draining proxy's view lacked its replacement. It sent one empty route list, and the phone dropped its only route | Phones ignore an empty list and keep a route until it is closed; notices repeat when the view grows |
| 1576 | I8: a duplicate without a failure | A draining gateway exited 500 ms after its last message; a retransmission can come 1 s later | It waits for 2 idle seconds |
| 4292 | No message passes after all faults ended | Two restarting stores chose the earlier of two wall clocks. The gateway kept the old time, and a 10% slew needs 10 times the error | Two clocks that disagree wait for more evidence |
| 787, 1450 | Recovery takes up to 58 s | One proxy whose clock froze set back the time of every phone that used it, even as a standby | Cluster time steps forward; phones resist a step back |
| 2000, 2616 | P2, after the previous fix | That fix accepted a step back after two replies in a row. A resumed proxy answers several probes at once | A step back needs two keepalive intervals without support for the current time |
| 1829 | Recovery takes 56 s | Restarting stores preferred a frozen proxy's time to their own agreeing clocks | A client can only move the time forward |

Seeds 787, 1450 and 1829 passed. We found them by sorting seeds by recovery time: a generous progress timeout hides an outage
that is proportional to the fault, and a 5-minute freeze would have lasted 50 minutes. Four of the seven rows concern cluster time.
Nothing violated I11 or I12, where we had expected the bugs.

Reading the code found one leak of hash order: drain notices were sent in table order. They are now sorted.

One failure was the test's own: partition moves limited to 2 records/s cannot copy hundreds of records in 60 s. That timeout now
adds the time that the rate limit requires.

## The checks can fail

Each mutation was applied by hand, and is caught within the 500 seeds of CI.

| Mutation | First failing seed | Reported as |
|---|---|---|
| The epoch has no generation | 1 | I1 |
| A send counter wraps at 64 | 1 | P3 |
| A proxy accepts any epoch | 2 | P4 |
| No replay floor | 7 | P4 |
| No worker ownership check | 1 | P4 |
| No echo check | 2 | P4 |
| An old datagram starts a path challenge | 1 | I7 |
| The address moves without a challenge | 1 | I7 |
| Expired fragments are accepted | 55 | I8 |
| A duplicate is acknowledged before delivery | 13 | P5 |
| Retransmissions stay on the first route | 5 | P2 |
| A quorum is one replica | 4 | P1 |
| A quorum ignores the next replicas of a move | 434 | P1 |
| Writes under an old map are accepted | 240 | P1 |
| A move copies from one replica | 176 | I12 |
| A replica serves without catching up | 4 | I11 |
| A replica says "absent" before syncing with both peers | 91 | I11 |
| A store writes a record again | 1 | P7 |

The three mutations of partition moves need hundreds of seeds, so a change to that code deserves 10,000.

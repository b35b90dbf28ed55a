# 1401: How a phone continues in its partner cell

**Question.** A region is lost. What must its phones have beforehand, so that they continue elsewhere without a handshake?

**Chosen: a copy of the record, and three addresses.** It costs a phone no packet and a proxy nothing while all is well. Its price is that an idle phone cannot be called until its next keepalive.

## Options

| | Copied record | Dormant second flow | Third route in the partner |
|---|---|---|---|
| Steady cost | Each record is written in two cells. The stores took 0.08 of the 0.95 cores for 500,000 phones, so at most 8% more (counted) | A second handshake and write for each flow. Those took 0.29 of the 0.95 cores, so 30% more (counted) | The copy too. No more packets, but a third of them cross regions |
| An idle phone rings | Within an interval and 5 s | The same | At once |
| Two home proxies fail together | No message lost | The same | 8% of the phones have only the remote route, and 49% one local one |
| A home zone is lost, on limited links | Lost 0; 1.13 times the packets; no second route late | The same | 72% of the phones have one local route, so their second copy crosses regions twice |
| Keys | The partner can decrypt the home's flows | None shared | As for the copy |
| A flow of under a second | Handshakes again | Likewise, until its second handshake | Likewise |

The third column's figures are from `two-proxies-together` and `two-slow-links` with `routes_per_phone = 2`, which is what the home would keep. Those runs had no remote route, so they show whom it would serve, and not how well.
They are single runs at 867c41f6; the first column's are those of [1005](1005-full-size.md).

| Two routes, no partner | Lost | Peak packet rate | Late second routes |
|---|---|---|---|
| `two-proxies-together` | 571; 8,205 of 100,000 phones had no route | 1.42 | 1,808 |
| `two-slow-links` | 4 | 1.48 | 26,835 |

A zone fails far more often than a region, and the third route is what makes that free. A remote route also needs the partner's live membership and capacities in the home's plans, and a message's two copies
would name a gateway that one of them cannot reach. A fourth route would exceed P8's 3.5 packets a round. The dormant flow keeps keys apart, which is a real gain, but doubles the cold start, where handshakes are the limit.

## The phone

A cell is to the flow what a carrier is: one is in use, and the other is only probed. The rule for a change is the carrier's too. An answer from the partner proves that the phone's network works *now*,
so the phone asks its home once more before it moves. In a unit test, 38 outages of 1 to 50 s moved no phone.

**The return** costs about ten packets. P8 allows a fleet 0.75 more in a round, so it takes 16 rounds. The phone asks, because only it knows whether it reaches its home.

**The partner's pace** needed no knowledge of cells. A probe has a traffic class, and the class of new routes draws on the proxy's measured room.

## What failed

| Attempt | Found by | Fix |
|---|---|---|
| Follow the entry's plan until the next round starts | The simulator: 13 of 500 seeds. The probes' period is a whole number of rounds, so a guest that met a round's start met it every time | A deadline of 5 s |
| Let the old cell's routes close like any that are not planned | The simulator and `regions/pause`. A resumed home answers its queued keepalives with resyncs, and each reopened a route: 297 guests a second returned instead of 25, and some kept routes in both cells. A late reply from the partner set the phone's clock forward for good | A route knows that it is in the other cell, and gives no plan, time or repair |
| Give a probe's resync to the cell's state machine alone | The simulator's P4 check. A replay of it was then new to the route table | Both see it |
| Wait 750 ms for the home's last check | The simulator: at 290 ms RTT, noticing the silence alone takes 3.4 s | Wait for the probe's round trip |
| Probe with as many tokens as an admission check needs | `regions/kill-with-churn`: a flow that was never copied never handshook | Later probes leave one more |

## On 36 machines

**Question.** Does a partner take a whole cell's phones within an interval, on real links, without its own phones noticing? One machine has no links, and cannot carry the phones.

`machines/three-regions-small` at 12393fc6, one run: three cells of three proxies, 80 ms apart, with 750,000 phones each. One region was killed for 100 s.

| | Measured | Bound |
|---|---|---|
| A sender's first message | Median 2.2 s, slowest 4.4 s, of 7,332 | 5 s |
| Until an idle phone is a guest | Median 18.2 s, slowest 33.9 s, of 745,015 | 35 s |
| Handshakes | 44, of flows that were not yet copied. The lag was 0.64 s | |
| The other regions' 1.5 million phones | Lost no route, and 1 of 1,342,198 messages, which is not traced | None |
| The return | 1,550 phones a second | |

| A partner's proxy | Packets/s in and out | Relative |
|---|---|---|
| Its own 250,000 phones | 46,000 | 1 |
| While the guests arrive | 129,000 | 2.8 |
| With all guests | 90,000 | 2.0 |

No proxy saw a queue, so the run did not exercise their admission. It failed its checks for the young flows above, for 3 late messages, for 103 phones that had a flow in another region, and for 536 refusals without a retry hint.

## Not done

- **Two rare cases miss 5 s,** in about 1 of 500 simulated losses: a round trip near 300 ms just after a keepalive's reply, and a phone on TCP that has spent its tokens on reconnecting.
- **A message keeps its deadline,** which I8 needs. One that waits at the move therefore times out if the cells' clocks differ by more than it has left.
- **The partner cannot say that it lacks a record,** because it has no key for that flow's datagrams. It could use the renewal key. About 2,000 phones of 12 million would then handshake after 3 s instead of 60 to 90.

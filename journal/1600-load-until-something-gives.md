# 1600: Raising a cell's load until something gives

**Question for 87 machines.** With 12 million phones, at what multiple of the peak message rate does a cell first refuse or lose messages, what gives, and does it recover?
One machine has no links, and cannot carry the phones.

**Guess, before the run.** A proxy's link: it has 68,000 packets/s of keepalives and 18,000 of messages, and carries 110,000 to 160,000. That gives 2.5 to 5 times.

## The first run: a collapse at four times

`deployment-load-steps` at fc75ef01, 15 s for each step. The guess was wrong: **the gateways gave first,** at 95,000 packets/s on their links, with under one of their four CPUs idle.

| Load | Undelivered | Added delay, p99 | What else |
|---|---|---|---|
| 1 and 2 times | 0 | 31 to 61 ms | |
| 3 times, 150,000 messages/s | 0 | 82 to 328 ms | A gateway's link carries 72,000 packets/s |
| 4 times | 0 at first, then 7% | 0.1 s, then 16 s | 120,000 diverted and 180,000 returned fragments a second. The first refusal came after 12 s |
| 6 and 10 times | 28 to 93% | Over 15 s | The proxies' links queue for up to 18 s, and phones open 140,000 TCP streams a second |
| 1 time again, 48 s later | Still 6% | 9 s | 1,892 phones had handshaken again |

From four times on, the run is invalid: the nine generators that are the gateways' cores were near their own links' limit, and two dropped packets. So it cannot say whose the first losses were. But the gateways' counters show the product's part.
Ten seconds after the surge, 25,000 uplink messages a second still made 785,000 frames on the trunks.

## Three causes

`congestion/gateway-links` shows the same on four CPUs. Earlier tests of a full link had segmentation offload, with which TCP makes larger packets behind a queue, so that a limit on packets stops binding. `link_offload = false` removes that.

- **The link's allowance was 3.6 s, and lasted up to 29 s.** Every sender's timeout is under 1 s.
- **Gateways were avoided in turn.** The ranking undid a demotion only when the median was slow, which takes four demotions among nine. It also always demoted a silent gateway, and silent meant 100 ms without an answer. A worker is pinged every 400 ms, so behind a queue every gateway was silent.
- **A retransmission visits each gateway that was avoided in the last 10 s,** crosses its link twice, and was exempt from admission, even after its deadline.

These are single runs, with each change added to the previous. The first three had 6,000 packets/s a link, and the others 3,600, so compare the shares. Several were invalid for the generator's lag at their last step.

| Change | Delivered, relative to the capacity | After the surge |
|---|---|---|
| None | 13 to 75%; 16,000 returned fragments a second | Not recovered after 16 s |
| Proxies drop retransmissions that are younger than the gateways' common delay, and gateways postpone theirs | 25 to 100%, but with delays of up to 19 s | The generator gave up |
| No allowance for the link | 28 to 80%; the returns remain | 10 s |
| Demote only outliers while most peers are delayed; silence counts from a worker's own interval | 77 to 120%; no returns up to twice the capacity, but 13 s of delay beyond, and almost no downlink | 10 s |
| A slow proportional and integral control, with the pings' one-way delay | 60 to 100% | 6 s |
| Drop retransmissions by the gateway's reported delay, not the proxy's own measurement; steps up to five times | 77% on average, and no duplicate | 3 s |
| Twice that delay while the gateway refuses | No gain; removed | |
| **Half the integral gain** | **84% on average,** 62% of it uplink; p99 of 1.2 to 3 s | **3 s** |

A proxy's own measurement failed a unit test: behind a stalled link of its own, it dropped the only surviving copy.
The control starts when the delay keeps setting new peaks above 500 ms, because a slow gateway's 0.1 to 0.9 s must cause no refusal in a run that loses nothing.

**The cost.** With offload, a link's queue drains by itself, and early refusals lose more than waiting does: in one run with no allowance at all, 14,882 instead of 492 of 152,000 messages.
**Not covered:** a queue in the core's own sockets, or at the proxies' links, is in no controller of messages.

## The second run

**Question.** Do the changes that stop the collapse on one machine also stop it there, without refusals at up to three times the load?

**Answer, at 78de2410: they move it from four times to six.**

| Load | Undelivered | Added delay, p99 | What else |
|---|---|---|---|
| 1 and 2 times | 0 | 45 to 200 ms | |
| 3 times | 0.4% | 0.5 to 2.9 s | For 8 s gateways refused, and returned up to 74,000 fragments a second. The first run lost nothing here |
| 4 times | 0.3% | 2.1 to 2.6 s | A gateway has 0.7 of four CPUs idle, and its link carries 88,000 packets/s |
| 6 times | 7%, then 55% | 9 to 17 s | The gateways have no idle CPU |
| 10 times | 72 to 81% | Over 10 s | Phones send 4.2 million datagrams and open 130,000 TCP streams a second |
| 1 time again; 20 s and 48 s later | 4% and 0.5% | 9 s and 7 s | 31 phones had handshaken again |

The run is invalid from six times on, because three generators dropped packets. The nodes' counters still show two causes.

- **A saturated gateway admitted too much downlink.** One admitted 16,700 requests a second and refused none, while 49,000 waited for their acknowledgements and it retransmitted 13,400 a second.
- **Phones' retransmissions filled the proxies' links.** First copies and keepalives need 2.4 million datagrams a second at ten times. A phone that sends one message has no window to shrink, and its refusal waits in the same queue.

By count, ten times exceeds these links whatever the design: keepalives, first copies and one answer to each are 120,000 packets/s a proxy, before any downlink.

## The third run

**Question.** Since then, a gateway measures the wait in its core's sockets, a proxy [refuses messages that fill its own link](1720-a-proxys-own-link.md), and phones try TCP later. Does the cell now keep its goodput at six and ten times, and recover?
**It was not run,** because the deployment's own run [had to be repeated](1602-full-size-on-the-final-code.md). Those changes are measured on one machine only.

# 1260: Repair within a round, and a search that keeps its tokens

## The problem

With [three routes](1000-three-routes.md), 148 of 100,000 simulator seeds failed, and the audits exceeded P8 in radio gaps. The traces had eight causes.

| Cause | Seeds | Change |
|---|---|---|
| After an outage, an admission check succeeded while the proxy still dropped keepalives, so the phone handshook | 22 | Five discoveries at the admitting proxy, two of them on TCP. The simulated check now crosses the link, and meets the real admission |
| Other late routes and messages after congestion | 40 | An idle silent phone sends two packets a round, in phase with its rounds |
| Proxies exchanged addresses, and a RESYNC from an unknown one was dropped | 16 | Its sender replaces the route that had its address |
| A quiet keepalive cannot show that its proxy is cut off from phones | About 18 | With `capacity` in the plan: a second reply, one retry, and then another plan |
| One route, and its proxy lost its gateways or failed at 700 ms RTT | 19 | A spare route ranks before an unavailable one, and opens at the first silence |
| No route could time out, so no search began: after an empty plan, or with a fourth route that got no keepalive | Up to 11 | One route is always planned, and a skipped one counts a timeout |
| The bucket was empty for minutes, because a round leaves 0.48 tokens | About 6 | A change's tokens refill it, and the reserve is only for routes that are open |
| Two zones failed, and the fleet's rate passed its bound | 8 | None: see below |

The counts are approximate, and come from each seed's profile, faults and violation. About thirty traces were read.

## The design

- **A lasting silence holds the rounds.** The search is then the only sender, and keeps two or three tokens for what follows a reply.
- **One rule for every change of carrier:** a probe on the current one must be lost after the other has answered. The MTU check had its own race, in which TCP
  retransmitted its SYN and UDP had one try. So a radio gap proved a small MTU.
- **Retransmissions double as discoveries** after 5 s of silence. They are sent anyway, and any proxy answers a foreign epoch with its own.

| Case, in `client_test` | Before | Now | 0.4.0 |
|---|---|---|---|
| Successive messages lost with 11 of 12 proxies down: power losses; crashes | 23; 33 | 2; 2 | 2; 0 |
| TCP fallback after an outage that ends with UDP blocked | 80 s | Under 10 s | Under 10 s |
| An idle phone is reachable after a long outage | Up to 30 s | 12.5 s | |
| Handshake after the loss of all records and 3 of 4 proxies; 11 of 12 | 158 s; over 5 minutes | 101 s; 150 s | 90 s |

## What failed

| Attempt | Result | Now |
|---|---|---|
| Attempts at their own pace during an outage, and a refresh of all routes at its end | 19 of 200 `congestion` seeds failed, against about 6. A fleet recovered in 15 s instead of 30, and each route asked for a reply | Attempts follow the rounds' phase, and a late recovery skips its round. With the production admission in the simulator, which came in the same step, 1 of 200 failed |
| A second reply whenever fewer than three routes work, unless a proxy is saturated | **At full size, a zone's loss raised each proxy's output from 47,000 to 75,000 packets/s, and the cluster collapsed.** It broke the first principle, and no simulated link counts both directions together | A proxy allows it only if it has already carried that many packets |
| Three discoveries before a handshake | 3 handshakes in 2,000 seeds | Five. Only a proxy's own word that the record is lost would make this certain |
| Paying for the datagram after a SYN when its reply arrives | Three connections completed together after a gap: 5 phones in seven audits exceeded P8, four of them by up to 1.5 | A SYN pays for it in advance, unless an earlier one has timed out |
| Paying for every reply on TCP | Acknowledgements counted too, and one phone's debt silenced it for minutes | The same |
| Moving to TCP at once on a new network | One lost keepalive at 1% loss moved a new flow, which exceeded P8 by 10 | Only the IP version changes at once |
| A floor of four tokens for every attempt in an outage | An idle phone on TCP had none left after a gap of 12 s | One token if no route is open |
| A second and a third route in one plan | 1.25 times the packets after two proxies crashed, against 1.19 before the retry existed | One route a plan: 1.15 |
| Forgetting an evicted route | Its fragments looked like prompts, and each caused three keepalives | The phone accepts them, and sends a CLOSE |

## What no rule can give

- **Two of three proxies cut off from phones only.** If the third is asked first, one reply a round says nothing about the others. That is a third of such phones. Two replies in every round would cost
  about 0.12 cores for 500,000 phones.
- **Two zones fail or restart.** A second route within one interval takes a keepalive and an answer, and a RESYNC before them if the survivor is not asked first. With three proxies, that is 5 to 7 packets in a round of 3.
  P2 and the fleet's bound of P8 contradict each other there.
- **Three crashes 5 s apart.** With ten proxies, two crashes leave 8% of the phones with one route. An unprompted plan and two packets each within 5 s would be 1.33 times the fleet's rate.
- **Twenty dead addresses.** One message has about seven attempts and three discoveries.
- **A misdated flow's three challenges.** Without them, a running client loses its endpoint in a radio gap. Waiting for a message first would delay a restarted phone's.

## Size

The goal was 1,100 lines. The files that had 1,650 now have 1,846, of which the phone has 1,403. The rewrite removed the MTU race, the reports of missed rounds and a rule for one expired mapping, but
each cause above added a rule. Rounds, plans, challenges and prompts take 580 lines, the search 230, and carriers 150. No smaller model that passes the same tests was found.

# One path model and one budget in the phone

**Problem.** About 30 mechanisms and 13 timers made a phone send. Each was reasonable, and together they answered loss with up to five times the load.

**Design.** `PathModel::record_*` only changes evidence, `rank_paths` orders the paths, and `send_due_datagrams` decides. P8 allows 2.5 n + 10 datagrams in n
intervals. Rounds at 98% use 2.04 n + 2, which leaves a budget of 8 and 0.4 a round.

| Question | Options | Choice |
|---|---|---|
| What refills it? | Replies, as in gRPC; or rounds | Rounds. Nothing received can then raise the rate, and a silent phone still earns its search. Under 30% loss the two differ by 0.12 datagrams a round |
| Who gets the last datagrams? | First come; or a minimum balance per purpose | Minimum balances. Otherwise retries leave nothing for the answer to a challenge |
| A path per transport and IP version? | Up to four per proxy; or one carrier per flow | One carrier. A proxy keeps one address per flow anyway, and what works depends on the phone's network |
| BUSY | Fewer copies for a busy proxy; or ignore it | Ignored. A proxy is busy because the other has just died, so the copy that was saved was the only one |

## What the simulator rejected

Its congestion profile runs 300 to 600 phones at 85% of a limit. 701cdaf failed 598 of 600 seeds.

| Version | Result |
|---|---|
| The budget alone, with three retries, then the third route, then TCP | **A budget is not enough.** Four spendable datagrams per phone tripled the keepalive rate (130 to 385 per 5 s) for a whole interval, as each phone reached its round |
| One retry; a route fails only in the second round; TCP only in the second silent round | Retrying until success wastes nothing, but every third route and TCP connection does. At 85% the waste must stay under 0.35 datagrams a round |
| A credit for every validated address | A phone that flapped between UDP and TCP paid itself. Changes of carrier now earn nothing, and one that has worked gets a last attempt before it is left |
| A credit for every changed route list | Two proxies that reported each other lost passed the phone back and forth once per round trip. Lists from a failed or minority proxy are ignored, and credits are limited per round |
| Answering every challenge | One 64 kB message on a new route drew 64 challenges, and emptied the budget |
| Periodic keepalives always first | With an empty budget both were challenged, and neither answer could be paid for during three rounds. One now gives way |
| MTU: four probes, three with a keepalive (0164) | That is the whole budget. The third probe's witness is now the TCP attempt itself, on the same proxy, which also stops a dead primary from looking like a small MTU |

## Costs

- After an outage of its own, an idle phone recovers at its next round, not within a quarter of it. P8 leaves no choice.
- An idle phone whose UDP becomes blocked needs two to three intervals to reach TCP; one with a message needs about 5 s.
- A phone on TCP tries UDP every 2.5 rounds at best.
- An attacker on the path whose copy arrives first has changed the phone's address, as far as proxy and phone can tell. Each time earns the 2 datagrams that it costs.

The credit for a new address, and the keepalive that gives way to an answer, were later replaced (0382).
- The code is not shorter, as we had hoped: `src/client` grew from 3,500 to 4,300 lines, with the gateway names and the session's SIP layer.

Entry 0382 replaced the credit for an address, and the keepalive that gave way to an answer.

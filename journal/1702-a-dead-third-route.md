# 1702: A retransmission through a dead third route

**Problem** ([1243](1243-second-retransmission.md)). If a gateway fails while a phone's third proxy is dead, the first retransmission is lost. That is so for every message in flight at a zone's loss. In `gateways/gateway-crashes` the slowest message took 2,511 ms, against a goal of 1,000.

The phones' histories showed two causes.

1. The second retransmission comes at least 700 ms after the first ([0017](0017-burst-at-a-crash.md)), which is after 1 s if the round trip exceeds 150 ms.
2. By then all three routes have one timeout each. The tie went to the first in the list, which could be the dead one that had just been tried.

| Option | Verdict |
|---|---|
| A proxy keeps what it gave to a gateway, and relays it again when that fails | It cannot tell a crash from a partition, in which the third route has delivered the message |
| The first retransmission takes a first route | In a partition, only the third reaches the gateway that may have it |
| The second retransmission comes by 900 ms | It starts a new cycle before the first two routes have timed out, so a phone with one working route used it three times instead of four |
| **One hedged copy at 900 ms, outside the schedule, and a tie never repeats a route** | Chosen |

The copy is sent only if the third route's acknowledgement is overdue by 50 ms, the next retransmission is later, and the proxy reports no queue. That selects round trips of about 80 to 300 ms, so a link with a long queue gets none once the phone has measured it.

**Result.** The slowest of 380,549 messages took 907 ms, in one run.

**Cost.** In an outage, such a message is sent once more, beside about eight times. Of several pending messages, only the few that may be retransmitted get the copy.

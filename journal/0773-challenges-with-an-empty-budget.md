# An empty budget left challenges unanswered

**Found by** simulator seeds 21566 and 27999, during the work on 0553 and 0772.

| Seed | History | Cause | Fix |
|---|---|---|---|
| 21566 | After congestion, a phone had one route when that proxy failed. | Its answer to a challenge was lost, and its NAT then changed the port. The new challenge counted as a repetition, which costs budget. | See below, and 0820 for the later fix. |
| 27999 | A phone had a challenge on TCP, and waited 24 s before it answered. | One more keepalive on UDP precedes that answer, and needed a budget of 2. | It needs 1. |
| 27999 | 21 control datagrams in 3 intervals, against 20. | The simulator credited a new route list when the proxy first sent it. Those copies were lost, and the phone got the list and its 4 datagrams 92 s later. | The same credit starts when the list arrives. |

**Failed attempt.** We made the answer to every new token free. A tester (a model) then put phones behind a NAT that selects an address for each packet. Every answer caused two new
challenges, and idle phones sent 20,000 datagrams in a minute. We undid it, and `AnswersTheChallengeOfANewAddressWithAnEmptyBudget` is an expected failure.

**Test,** seen to fail first: `CarrierChangeTest.IdlePhoneMovesToTcpDirectlyAfterItsAdmissionCheck`.

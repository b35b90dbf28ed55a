# 1701: Pacing calls by what a call costs

**Problem.** On real processes, the pacer of [1463](1463-pacing-calls.md) did nothing. At 2.7 times the capacity, a gateway admitted no call for 11 s, nearly all for 5 s, and none for 9 s.
That pacer never limited a rate that the worker could serve at five requests an INVITE. Its test's call had six messages, and the generator's has 13, over 7 s.

## The model

The rate of calls is the worker's capacity in messages, less the other messages, divided by the messages of a call. All three are measured. The last is a ratio of two sums that decay in 30 s, so it is known before an overload and survives seconds without admissions.

Only a backlog measures the capacity, and a well-paced worker has none. So the rate starts at 90%, and rises by 2% a second until there is one. Pacing ends when it has limited nothing for 1 s, or when the worker is busy for under 35% of the predicted time, because it has become faster.

The virtual-time test has 13 messages a call. Figures are for twice the capacity, from 10 s after the onset.

| Design | Calls admitted in each second, relative to the capacity | Why |
|---|---|---|
| The capacity from the time of a queued request | 0.1 to 1.9 | It omits the core's messages that overtake the queue, so the rate was 0.8, no backlog came, and pacing ended |
| All messages count; 110% of the capacity, so that a backlog remains | 0 to 2.0 | The queue's own limit then cuts all calls, and it has the delay that the pacer is for |
| **90%, rising; a burst of 0.4 s instead of 1 s** | 0.9 to 1.1 | |

## On real processes

`congestion/small/gateway-call-overload`, one run each, at a measured capacity of 152 to 154 calls/s:

| | Before | Now |
|---|---|---|
| Calls admitted in each second from 19 to 34 s | 0 in nine seconds, up to 406 in the others | 50 to 199 |
| Mean from 15 to 35 s; the goal is 137 | 132 | 115 |

**The onset is unchanged, and it is why the scenario still fails.** The scenario takes 90% of the CPU from a gateway that carries 420 calls/s. By then those calls have about 3 s of messages each still to come, which is 8 to 9 s of the remaining capacity.
With the calls of the first second and the phones' repetitions, the worker needed 11 to 13 s for them, and the goal's window opens after 10. Admitting a call meanwhile would only delay established ones. The old mean was higher because its last burst's work fell after the window.
After a step of the *rate* to three times the capacity, the virtual-time test admits at least 20% of the capacity in every second.

**Calls that ring after 15 s** were placed while none was admitted, and neither refused nor delivered: one in several hundred. A refusal needs an answer to every copy. Without one, the INVITE is retransmitted until it times out, and its repetition is then admitted. Why a copy went unanswered was not traced.

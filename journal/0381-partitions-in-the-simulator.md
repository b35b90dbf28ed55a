# Partitions and SIP in the simulator

**Problem.** A zone partition made release 0.2.0 execute requests twice, and 100,000 seeds had not shown it. The simulator ran its own, simpler copy of the gateway
worker, carried opaque messages, checked second deliveries only in profiles without partitions, and had no core that could repeat a request.

**Design.** It now runs `GatewayWorker` and `RequestFilter` on SIP. Core nodes are hosts like any other, so one mechanism cuts every link. Only the TCP connection to the core is a
model, with `StreamConnection`'s four outcomes. A seed of the earlier profiles costs 12 to 26 ms instead of 6 to 10.

| Question | Options | Choice |
|---|---|---|
| How is a "retransmission after a timeout" recognized? | The frame's own flag; or from outside | From outside: a fragment that follows a timer of the phone, at least a round trip plus 75 ms (or 250 ms) after the first. Our first rule, a fragment sent *by* the timer, missed a message that timed out while its phone had no flow |
| What does "not sent" refer to? | One copy; or the transaction | Both are checked. Each copy of the core has a number in its Via |
| Calls? | INVITE dialogs; or MESSAGE | MESSAGE. The delivery rules are the same, and `sigedge-load` has calls |

## Before the fixes

600 seeds each, on the extracted `GatewayWorker` with 0.2.0's delivery rules:

| Violation | partition | cut |
|---|---|---|
| A request reached the core twice without a timeout | 141 | 140 |
| `503 no-core` for a delivered request | 131 | 17 |
| A message was not delivered in 5 s; in the one that we traced, a response behind a cut link to its core node | not checked | 28 |

For these runs, the application ignored repeated requests. Without that, it got one twice in 112 of 120 seeds.

## Found in the fixes

| Fault | Frequency | Fix |
|---|---|---|
| The core took "every gateway has refused" for "every copy was refused", although a gateway can deliver one copy and refuse the next | 5 of 600 partition seeds | It counts copies, and a gateway refuses each one that it absorbed |
| A gateway released a stalled delivery for a detour, and then sent the retransmission itself | 2 to 3 of 900 | It records the detour at the release |
| After such a release, the phone's *second copy* took the detour, while the kernel still held the first | 3 of 6,000 | A delivery is released only once the phone's timeout must have passed |

## The five failing seeds of 0212

Four had one cause: at a round trip of 700 ms, the gateway's first timeout of 500 ms expired for no reason, and its next message then had only one copy. Takeover seeds now often give one phone
a burst of messages. The release failed that way in 2 of 6,000 of them, and the simulator counts the situation: about 25 times in 300 seeds of all profiles. The fifth followed three drains, which is
now a fault of its own, and made the release miss P2 in 18 of 6,000 membership seeds.

The four fixed seeds in `ctest` are gone, because any change to the simulator or the product gives a seed another meaning.

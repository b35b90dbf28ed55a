# Exemptions as wide as the promises

**Problem.** Entry 0304 lists exemptions of `sigedge-load` and the audits that are wider than the promises.

| Exemption | Was | Now |
|---|---|---|
| P8's credit | 7 for every phone at each change of any node. No credit expired, so a handshake's 16 lasted for minutes | Only for a change of the phone's own list, minority flag, epoch, route or address, and for 10 s. Announced changes are bounded by the injected ones |
| P8's shorter interval | After one lost mapping | After two |
| Routes after an overload | From 15 s after its cause, and only for proxies | From the last timeout of any phone, at most 15 s after the cause, and for every role |
| A lost datagram during a repair | 35 s more | For a control datagram, its retransmission timeout: 1 s, doubling. After a lost mapping, the time starts when the phone sends |
| A new call in an overload | Excused by any node's | By a gateway's, or by that of both proxies of one party |
| An INVITE at two core nodes | Excused by any fault, overload or radio gap | By a fault of a core node, or of a gateway's link to one |
| A late failure report | Not expected once any connection to the gateway had closed | Once its own has |
| A duplicate of a retired message | No direction, and no check of its copies | Judged like any other |
| A downlink duplicate around a gateway's fault | Excused | Only if the core wrote the message twice |
| The call audit's second BYE | Whenever its core node failed | Only after a timeout, as P5 says. core.md of 0.2.0 did not allow it at all |
| The call audit during a core node's maintenance | New calls could fail for 3 s | None may |
| The network audit's P8 credit | Every phone | Phones that exchanged a datagram with an affected proxy. It cannot read route lists |

**One deadline became later.** A repair that an overload interrupts was due 35 s after the overload's cause, although a link stays saturated for 5 to 10 s
more. P2 counts from the end of the overload, so that deadline uses the measured end too.

**The end of an overload.** Messages' delay ends too early, because a worker sheds keepalives first. The nodes' own levels would let the product set its
deadline. Phones' timeouts on running proxies are visible from outside, and are what damages routes.

## Wrong guesses about P8

Each made the checker stricter than the promise, and the phones' histories showed it.

- A route list is not a set: another order is a change.
- A route that is opened again after CLOSE, or in a new epoch, is challenged although its NAT mapping is old. Without that credit,
  `restart-without-etcd` had 3,258 violations.
- For 5 s after a renewal, a phone has two flows, and both see a change.
- A partition changes the list and a minority flag, which is 8. The old bound of 7 had held only through the handshake's unused credit.
- A saturated proxy can lose its trunks, which really changes its epoch and the route lists. Without a credit for that, one `network-surge` had 363 violations.
- The exact adapted interval cannot be derived from the NAT's idle time, because the phone measures from its last received datagram.

## What the narrower checks found

| Scenario | Finding |
|---|---|
| `network-surge`, and with 10x messages | 1 and 4 violations of P8. A route that stays unvalidated is challenged again, and each answer was free: 14 datagrams in 29.4 s |
| `short-nat-timeout` | One phone lost three datagrams in a row, and repaired after 5.4 s |

The old checks would also have reported two other phones. One had lost a round in a radio gap, and did not probe its two routes for 27 s. The
other's alerts were all filtered by its NAT, which had dropped only the standby's mapping.

Three results were the checker's fault:

- One message in a surge was "neither delivered nor reported". The gateways counted exactly one `no_trunk` 10 s after it. The core had then tried the other gateway, and
  the checker judged 2 s later. It now waits for that gateway's report.
- We first let a lost datagram add nothing. No protocol can meet that, and the docs of 0.2.0 exempt such a repair altogether.
- **One exclusion became wider.** The excuse of an expired mapping ended when the phone sent to any proxy. But a datagram through the primary's open mapping
  keeps the phone's address, so it neither renews the standby's nor reveals anything. Now only a datagram that needs a new mapping ends the excuse.

## The checker of 0.2.0

Nodes were stopped without a scenario event. The last two rows call both versions' `MessageLedger` directly.

| Run | 701cdaf | Now |
|---|---|---|
| A core node pauses for 10 ms, and later the gateway stops | Passes with 127 of 127 calls failed | Fails |
| 200 phones reconnect while the stores are stopped | Passes with none connected for 30 s | Fails P6 |
| A gateway stops 1 s after its isolation of 24 s | Passes with 94 messages lost, and exempts messages for 23 s more | Fails P2 and P5 |
| A delivered message is reported as not sent | No violation | Fails |
| A duplicate 90 s after a gateway has died | No violation | Fails |

## The call audit's recorder

It lagged by 273 ms when an outage ended (0303). One iteration of its loop handled up to 16 kB of each of 20 TCP phones, and a timer needs
several iterations. It now yields after each message, and parses a message's headers once. With a burst of 2,000 requests, in three runs each:

| | Largest lag of a timer | Time for the burst |
|---|---|---|
| Before | 68 to 78 ms | 98 to 111 ms |
| After | 4 to 8 ms | 55 to 74 ms |

That was not the whole cause. On three CPUs the audit then lagged by 161 ms, and 37 calls rang after 1 to 1.8 s. Those to the busiest callee all rang at one
moment, when the recorder had emptied that socket: its iterations took up to 160 ms, although their work takes 3 ms. It was competing with the nodes' threads, so it now has one
of the CPUs to itself.
With that and four CPUs, the audit passed: the largest lag was 77 ms, and calls placed just after the outage rang within 0.4 s. The unchanged recorder had also
passed once on four CPUs, with 140 ms.

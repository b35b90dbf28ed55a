# 1081: Checking the new P2 and P8 from the wire

## Problem

The route ledger asked the client which routes answered, and the budget checker read its route table. A client with a wrong belief was
therefore judged by that belief, and replacing the path model would have replaced the check too. The new model also answers only one
keepalive of a round, so "has answered recently" no longer says whether a route works.

## What counts as a route

| Option | Why not, or why |
|---|---|
| The client's state | Not independent. |
| Ask each proxy for its flows | Exact, and the simulator does it. A real proxy would have to list millions of flows during the takeover that is being measured. |
| A PATH_RESPONSE that the phone sent | It can be lost on the proxy's link, which is the case under test. |
| A reply under a validated address, until a known cause ends it | Chosen. The generator knows every cause but one: it injects the faults, runs the NAT, and sees each CLOSE and challenge. |

The exception is a proxy that silently forgets a flow and ignores its keepalives. Only the lost messages would show that.

UNAVAILABLE is ignored on purpose. It ends without a reply on that route, so the ledger would have counted working routes as missing for
up to three rounds. The injected faults say the same. A reply that is in flight at a crash is recognised by its epoch, not by its time, because
on several machines the crash's time is only declared.

Three routes count as two unless they are in three zones. The first two rows of P2's table then need no check of their own: a phone that
loses more than one route to one zone was already overdue for its third, and its messages have no exemption.

## Exemptions

| Before | Now |
|---|---|
| Two failures together exempted the downlink for an interval plus 5 s | Only a phone's third failure does, or its second before a third route was due |
| The exemption lasted its full time | It ends when the phone has a route |
| Isolation from phones allowed two intervals plus 5 s | One interval plus 5 s |
| A drain, a rebinding and a new flow had no deadline | They have the deadlines of a failure |
| Connecting was excused for an interval plus 5 s after a zone's loss | For 5 s |
| An overload ended with the clients' latest timeout | With the latest message that was 500 ms late; still at most 15 s after its cause |

## The fleet's rate

A plain ratio to the rate before the first event fails scenarios that have no defect: calls ramp up for 30 s, bursts and surges are part of the
workload, and Poisson traffic dominates a small fleet. Exempting those windows would have exempted most faults, since the scenarios put bursts on faults.
The expected count therefore has the baseline's control packets, plus its packets per offered fragment times the window's own offer. Retransmissions
raise the ratio, and more messages do not.

With 0.4.0 and two routes, 14 of the 20 runs of eleven fault scenarios and a rolling restart exceeded the bound, by 1.30 to 1.95, and no route deadline was missed. In the
simulator's fleets of 30 to 200 phones the ratio was up to 7.7. Such a fleet has only about 100 packets in a window, so it detects ratios above about 1.7; the bound of 1.25
needs the thousands of phones of `sigedge-load`.

The first version also applied the bound to drains, and the replacement of all proxies failed it with 1.88. P8 speaks of failures and returns. Moving a route
takes three packets, so no design can move all three routes within one interval at 1.25 times. The report's peak still includes drains.

The bound is checked only with three routes. With two, a second route within one interval takes as many packets as a round, which is a miss against the promise.

## Scenarios that stated the old promise

`faults/successive-crashes` expected a repair within 5 s between three crashes 5 s apart. The new routes lost 35 of its 4,349 messages, within the new P2.
Its third crash now comes when P2 has promised a second route, and it still expects no loss. `takeover/repair` expects the third route in place of the second.

The `congestion/network-*` scenarios put a link at 85% of its limit. A proxy's busier direction is now the inbound one, with 235 packets/s instead of 170, so they began at 118% and lost
messages before their event. Their limits are 280 and 620 packets/s instead of 200 and 580, which is 85% again.

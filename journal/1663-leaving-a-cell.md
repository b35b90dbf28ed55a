# 1663: When a phone leaves a cell, and what it takes along

Five cases from the [regions' audit](1660-auditing-regions.md) and the runs on machines. Three were fixed.

## A cell without a core

**Problem.** With every core node of one region killed, its proxies and gateways worked, so its phones stayed. In the case `core`, 72 promised requests failed in 30 s, and 191 were late or never executed.

| Attempt | Result |
|---|---|
| Proxies send UNAVAILABLE, as they do without gateways | The case passed. But with a core that all cells share, each phone opened three routes in its partner, with 18 packets in one round, and stayed there |
| A proxy without a core also ignores guests' probes | 4 packets a round. But 17 integration tests failed, rightly: UNAVAILABLE also means "not connected", so no agent became ready before its core ran, and no renewal completed |
| **A flag in the gateway offer, which only the choice of the cell reads** | Chosen. Older phones skip the byte |

A phone needs the flag from two routes, because one proxy may be in a zone that is cut off. The partner's resync has the flag too, and is then ignored unless the home is silent. Three more errors showed in tests:

- A plan copies its sender's offer to all routes, so one proxy's flag counted three times.
- The flag outlived the outage until the next round, and a message then moved its phone. An acknowledgement now clears it.
- A new flow asked the partner before its record had been copied, was [told so](1661-a-partner-that-lacks-the-record.md), and was replaced by a flow that did the same. Only a silent flow believes that notice now.

**The second of those fixes is wrong for a busy callee.** Its responses travel to other cells' core nodes and are acknowledged, so its flags were cleared whenever it was about to move. In one of four runs of `core`, such a phone stayed for the whole 30 s.
Only the acknowledgement of a new request should clear them, or the next offer. That is not built, and is a known issue.

When a shared core returns, the cells notice up to a second apart, so a cell takes no guests for its first 3 s with a core. A core that hangs but still acknowledges TCP data moves nobody: an overloaded one looks the same, and its load should not spread.

## One lost datagram at the return

A return takes six datagrams, and the loss of any cost 16 intervals. So did one failed proxy of the home. A guest now tries once more, at the next proxy, when its probe or the new route's keepalive times out. In the unit test, each of the six losses costs under 2 s.

A retry in the next round would be simpler. But when the home comes back, the first attempts of one round and the retries of the previous one would succeed together, at twice the pace that P8 allows. After 750 ms, they overlap for that long only.
While the home is down, the retry adds 2% to a guest's packets.

## A retransmission at the return

One audit run had a 482 for a call 30 s after its region had resumed. The guest's INVITE had reached the partner's gateway, the phone changed its cell, and the retransmission went to a gateway of the home, and to another core node. The former cell's routes stay open for 5 s anyway,
so they now carry the first two retransmissions of a message that names one of their gateways.

## Not fixed: clocks that differ by about a message's lifetime

A receiver remembers a message until its deadline, so one message must never have two deadlines that a gateway accepts (I8). If the partner is 7 to 11 s ahead, the first copies may have been accepted just before the old deadline passed.

| Option | Why not |
|---|---|
| Send nothing to the partner until its clock is known | One more round trip between regions for every move, whose slowest already takes 4.4 of 5 s |
| Put the time in the probe's resync, and wait only if it differs | Right, but a new frame, and a discovery can also reach the partner, so each message must record where it has been |
| Give the message a second deadline | A lost acknowledgement then delivers it twice |

The sender gets a timeout, which is true, and SIP repeats the request. That needs clocks that the manual already rules out.

## Not fixed: a cell that fails just after an overload

A phone that has heard of an overload takes silence for congestion, for an interval and 10 s ([1601](1601-three-full-regions.md)). It has no evidence that tells a full link from a dead one, and a wrong guess moves a whole cell's senders to the partner.
The partner's gateways do know whether the home's answer, so the resync could say that. It needs a path from the gateways' links to the proxies, and probes during an overload, and was not built.

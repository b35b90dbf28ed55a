# One gateway worker, "not sent", and a cut link to the core

## One class without I/O

The simulator ran its own simpler gateway, which had no SIP, no responses and no `503`. It therefore could not see the three faults
below or that of 0311. `GatewayWorker` now holds every decision, and the runtime only does I/O. A delivery to the core has an ID
instead of a callback, so that its completion carries the time like any other input. On that class, the simulator found the duplicate,
the false `503` and the lost response within its first 70 seeds.

## Who may say "not sent"

A gateway without a core answered `503 no-core` at a message's deadline, and so ended calls that were ringing through another gateway.

| Option | Verdict |
|---|---|
| Answer 504, which claims nothing | It ends the ringing call just the same |
| Never answer | True, but a single gateway with a wrong core address would tell its first user nothing for 30 s |
| **Answer only if every proxy has reported no other gateway since the transaction can have begun** | Chosen. Later copies get the same answer and are never sent |

The time includes 32 s of SIP retransmissions, because this gateway's previous process may have delivered one. With several gateways and
no core at all, a caller now waits 30 s instead of 10.

Towards the core, a restarted proxy held a frame for a stale address hint and reported the phone present. The gateway then had to say
`430 timeout` instead of `503 no-trunk`. Never holding would slow every warm restart, so only a gateway that lacks a proxy forbids it.

## A gateway that cannot reach one core node

| Option | Verdict |
|---|---|
| The gateway withdraws from all uplink | It fails when two gateways each lack a node. When a node dies, gateways notice at different times, and would move all phones twice |
| Send the response to another node | It depends on the core's configuration |
| Tunnel the finished SIP bytes through a proxy | A stolen proxy could then write anything to the core |
| **Return the phone's message to the proxy, for a gateway that reaches the node** | Chosen. It needs nothing of phone or core |

Only the last was built. In `partitions/link-gateway-core.toml`, 204 of 5,313 calls failed at 701cdaf. Now none of 15,516 did, in one run of
each direction. Two mistakes that the simulator found:

- We released a stalled message without recording its detour, so the same worker wrote it again once the link healed.
- When a node died, the first gateway to notice made a detour to one that had not. A gateway now stops advertising a node after 750 ms
  without a probe response, which is before any other can find it unreachable.

## Seeds 12235, 20969, 63964 and 85884 of 0212

At a round trip of 700 ms, the first messages to a phone pass the 500 ms timeout that applies without a sample. That had two effects.
The sender took it for congestion and stopped second copies. And 100 ms of silence marked a healthy idle trunk unresponsive, so that the one
copy went to a proxy without the flow. Such a timeout no longer counts, and a trunk is unresponsive only once it misses a heartbeat. It
then also ranks after a busy one; before, a busy proxy sent the only copy to a dead one. The seeds mean other runs in today's simulator, so
`relay_test.cc` has both cases.

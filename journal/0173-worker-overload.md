# What an overloaded worker gives up

## Problem

Nine datagrams in ten are keepalives. They shared one socket with messages, so under overload both waited equally long and were dropped
equally often, and each unanswered keepalive was sent twice more. Dropping keepalives after receiving them still costs a fifth of serving
them (0015).

## Design

The steering program now also selects by size: datagrams of up to 71 bytes go to a second socket. The worker handles at most 128 of them
between two reads of the message socket, and the kernel drops the excess for free. Acknowledgements and path responses are larger, so
exchanges that have started finish first.

The signal of overload is how long the worker has failed to empty its sockets. It rises and falls by one tick at a time.

| Behind for | Shed |
|---|---|
| 50 ms | New handshakes |
| 300 ms | Second copies: gateways are told on the trunk, and phones after every 17th fragment |
| 500 ms | Route alerts and prompts |
| 1 s | Retransmissions of routine keepalives: each reply says so. No flow is evicted as idle until an interval after the end |

- A busy notice after every fragment would add a datagram per message at the worst time. Every 17th needs no state, and reaches the heavy
  senders first.
- The notice in a keepalive reply has to outlast the next keepalive, and so costs that phone its redundancy for an interval. That is why it
  waits for a full second of overload.
- If the kernel drops two keepalives in three, 30% of the flows miss three in succession. Hence no idle eviction.

## Costs, and what was not built

A keepalive can be overtaken by the same phone's later datagrams. After 64 of them it is outside the replay window, and is retransmitted.

A phone whose record is still queued gets no busy notice. The worker has no key for it yet, and anyone who sees a flow ID could forge an
unauthenticated one. Its repeated keepalives are merged in the load queue instead.

Handshakes are also still refused above `max_data_path_load`, because a worker that waits for a shared core has no backlog (0070). The
interval for batching messages is still a fixed setting.

## Miss

Only unit tests cover the order above; no run has offered a worker three times its keepalives. With nine nearly saturated workers, the load
stayed high after a fault (0192). Two probable causes, neither verified: a busy notice reaches a phone only in a reply, so a phone whose
keepalives are late or dropped retransmits them and opens its third route first; and a worker that catches up once per tick sheds nothing,
and keeps sending alerts and prompts.

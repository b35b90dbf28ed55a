# HEP export

## Problem

Flows are encrypted, so operators lose their packet captures. The export must not slow a worker,
and must be able to select one subscriber among millions.

## Decisions

- **No queue or thread of its own.** A worker makes one nonblocking UDP send, so the socket buffer is
  the bounded queue. A rate limit (1,000 messages/s by default) bounds the CPU cost and the collector's
  load. Switched off, the export costs one null check per message.
- **The copy is the message on the core's side,** after the rules for uplink and before them for
  downlink, so it matches the core's own trace.
- **The identity filter has two conditions.** A message from the core carries an endpoint token, and
  the endpoint ID is a hash that does not reveal the identity. Putting the identity into the token
  would add up to 150 characters to three headers. Remembering the selected endpoints from their
  uplink is exact, but with two gateways a phone's uplink uses one while the core uses both. Matching
  From and To needs no state, but fails when the identity is not the address of record. We use both.
- **Off by default,** because it sends signalling in the clear.

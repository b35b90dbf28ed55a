# Refusing a gateway's excess load

**Goal.** At twice its capacity, a gateway keeps 90% of its peak goodput, and promptly refuses the excess, new calls first. **This is a
design: it is neither built nor measured.** `scenarios/congestion/gateway-overload.toml` states the goodput limit, but not the order or
the time of refusals, which need a scenario with calls.

## Today

A saturated worker refuses nothing for lack of CPU time. It stops making second copies, and stops reading the core's connections (0067). That suits a burst.
Under lasting overload, a BYE or a response waits behind new calls in the same TCP stream, and phones retransmit what waits in a
trunk: in 0067's model, uplink goodput fell to 64% within 3 s.

## Design

**Signal.** A class without I/O measures how long the worker has continuously left input unread, as the proxy's `OverloadMonitor` does. The
first threshold must exceed the backlog of a burst that only queues, and stay below P2's 5 s. 0067 measured delays of up to 4.3 s with no loss, so there
may be no such value, and the age of the input would be the better signal. Uplink messages have it in `time_to_deadline`; the core's have none.

**Order.** Refuse new INVITEs, then other requests outside dialogs, then requests in dialogs. Never refuse a response, ACK, CANCEL,
BYE or probe, or a copy of a request that was already forwarded.

**Status.** 503 tells the core to try one other gateway, which doubles the cost of a refusal when all are overloaded, and a 503 to a probe
moves the whole load. So a request gets 480 with the reason `overload`, like `queue-full`, and probes keep their 200.

**Cost.** If a refusal costs the fraction `r` of a forwarded message, goodput at twice the capacity is `(1 - 2r) / (1 - r)`. 90% therefore needs
`r` below 0.09.

- Towards the core, that may be possible before token verification and transaction state.
- Towards a phone it is unlikely. A SIP response is a reliable message of its own, after two copies were decrypted. The proxy must refuse
  instead, but it does not parse SIP, so the phone would have to mark each fragment's priority.

## Why it was not built

The downlink half is small, but `r` and the threshold decide whether it helps, and neither was measured. With a wrong threshold it would
refuse calls in bursts that lose nothing today.

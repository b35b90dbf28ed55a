# 1200: One connection for all trunks of two processes

**Problem** ([1002](1002-routes-on-machines.md)). The full-size run collapsed on links whose cost is per packet. A gateway had 768 trunks, each a connection.
`bench/trunks/measure bench/trunks/gateway.toml` gives one gateway those peers and its 5,500 messages/s, with an MTU of 1500 and no offload. It reads each socket's counters.

| A gateway's segments for each message, in plus out | Before | Shared | Least possible |
|---|---|---|---|
| Trunks: data | 5.53 | 2.33 | 1.65, for 2,370 bytes |
| Trunks: pure ACKs | 2.68 | 0.59 | |
| Core: data | 1.64 | 1.61 | 0.75 |
| Core: pure ACKs | 0.94 | 0.88 | |
| Total | 10.8 | 5.4 | 2.4 |

Of the 5.53, four are frames (two copies and two acknowledgements), and about 1.3 heartbeats and pings, by their rates. A trunk carried 14 frames a second each way, so no acceptable delay could have batched them.

## Where to share

| Option | Verdict |
|---|---|
| A trunk per pair of processes in the state machines too | The gateway needs each proxy worker's busy flag, revocations and fences, a listener's workers are separate peers, and 0.4.0 would need the old logic beside it |
| Workers own some connections each, and pass on the others' frames | An overloaded worker would delay everyone's frames, and each worker wakes for every other |
| **The state machines keep a trunk per pair of workers, and a hub multiplexes them** | Chosen. Relay, ranking and simulator are unchanged, and a connection of 0.4.0 is one with a single trunk and no header |

Heartbeats are still handled for each pair of workers, in memory. On the wire they are not: a worker's identical messages for several receivers share an envelope. That covers statuses, admission levels and all reports, with no
knowledge of their types. Pings already visited a gateway's workers in turn. The workers' ticks have one phase, so that their pings share a segment.

A worker that closes one trunk closes the connection. A proxy was live only with all its trunks anyway. The price: a worker that hangs takes its process's other trunks with it, until the watchdog ends the process.

## When to write

A fixed interval of 5 ms would break the idle delay of 4 ms. A per-connection interval cannot know that the *gateway* has 24 connections while the proxy has 9. So each process derives an interval from its own connection count N and message rate R,
N/3000 - N/R, and tells its peers. That is 6 ms at this gateway, about 1 ms with three proxies at any load, and 0 below 3,000 frames a second. The median added delay rose from 0.7 to 4.2 ms here, and from 0.5 to 0.6 ms in `small.toml`.

## The goal of 4 is missed

The core's side did not change. Its 32 outgoing connections carry 86 messages a second each, and every write is [two segments](0061-confirming-delivery-on-tcp.md) and an ACK.
With `core.connections = 1` and `batch_interval_ms = 3`, it takes 1.8, and the total is 4.7. Neither is a good default: Kamailio reads each connection in one process.
Omitting the second segment when the core acknowledges promptly would save 0.4 only in this benchmark, whose core never answers and therefore never delays an ACK.

Choosing a gateway for each fragment still ranks all of them. With nine, `list_candidates` took 0.6% of a proxy's time, so it stayed.

# Telling idle phones that a route is gone

## Problem

An idle phone noticed a dead route at its next keepalive. Three crashes in turn left 34 of 45 phones unreachable for up to 24 s. Without
etcd, dead proxies also stayed in route lists, and one more crash then took 64 s.

## Who knows

| Source | Verdict |
|---|---|
| etcd leases | 10 to 15 s, and gone with two zones |
| Heartbeats between proxies | 9 million pairs at 3,000 proxies, and proxies never talk to each other |
| A gateway reports each closed trunk | No return is reported, nor a proxy that died before the gateway started |
| **A gateway reports its live set, and then each change** | Chosen |

Each worker decides alone, so no state crosses threads. A proxy is lost when no reporting gateway has it. Three rules prevent storms:

- A report counts only if its own trunk is still open 250 ms later, because an exiting gateway reports every proxy as lost.
- A new gateway's silence about a proxy counts only after 3 s.
- After three losses in succession, a proxy stays unlisted and causes no more alerts. In a unit test, 30 losses cost a phone 6 datagrams.
  Where too few others remain, it stays listed, and only a loss that lasts 2 s causes an alert.

A proxy that sees a majority lost cannot tell two dead zones from its own partition. It lists one lost proxy second, so that a phone that
reaches both sides keeps a route on each. If that proxy is really dead, it costs one keepalive per interval.

## Whom to tell

A proxy does not know a phone's other route. Alerting all flows would wake every radio for every crash. Having phones report the route
needs a reliable message, and excludes released clients. So the worker computes it: would the lost proxy be in this endpoint's list?

The current membership gives the wrong answer for an interval after any change, because phones still have the previous list. The test
therefore uses only the proxies that have been listed for two intervals. Removing proxies only improves the lost one's rank, so that
covers every list in between.

**Wrong guess.** We first alerted only if the lost proxy ranked first or second. `proxy-isolation.toml` with default keepalives then left
one phone without a standby for 12 s. It had probably found its first route silent and was using its third. Alerts now cover all three
entries, which adds half as many datagrams and no store read.

## Pace

An alert is not acknowledged: that would cost two more datagrams, where sending it twice costs one. It carries the new route list, which
released clients obey. With 9 proxies of a million resident flows and 4 workers, a worker has about 42,000 phones that need a new standby.
One pass takes 3 s, in steps of 2 ms; a step per 50 ms tick would be a burst of a thousand datagrams. The rate is capped at 45,000/s, at
5,000/s once a third of the proxies are lost, and at 2,000/s while the worker's sockets or store reads are behind. Survivors share the
work evenly, so their own congestion stands for that of the others. These rates are estimates from the unit costs, not tuned values.

**Second wrong guess.** The first version handled a whole segment of the flow table in each step, which we took for 250 flows, and allowed
12,000 alerts/s after a mass failure. `mobile-takeover.toml` has a million flows on one worker. A step then took about 6 ms, at the same
instants on both survivors, so both copies of a message waited, and after 2 s the workers were also near saturation. Takeover p99.9 was 19,
26 and 22 ms uplink and 16, 18 and 16 ms downlink, against a maximum of 6 ms without a fault. A step is now 32 flows.

## A fault that only two dead zones showed

Alerts and grants used the list without lost proxies, but keepalive replies still used etcd's. A phone that missed its alert therefore
never learned of a replacement, and one that got it was sent the old list again. While etcd works, the lease expires after 15 s and hides
this. With two zones dead, a third of 24,000 phones still had one route after 108 s (`calls/two-zones-dead.toml`). The small version of that
scenario has one surviving proxy, so it had nothing to repair, and the integration test's phones send no periodic keepalive.

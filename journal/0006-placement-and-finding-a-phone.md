# Placement, and how a gateway finds a phone

**Problem.** Placement must be even within 10%, zone-aware, and stable under membership changes, at up to 3,000 proxies. The
design suggested O(log n) lookups, and that gateways remember earlier placements for I9.

| Option | Numbers | Verdict |
|---|---|---|
| Hash ring | Arithmetic, not built: the worst of 3,000 proxies is within 10% only with about 1,200 points each. That is 3.6 million points, 29 MB in every process, sorted again on each membership change. | Rejected |
| Rendezvous hashing, O(n) | Measured on 2 busy cores: 0.33 us at 24 proxies, 1.2 us at 300, 7.3 us at 3,000. No table to rebuild. | **Chosen** |

A proxy ranks only when it issues a route list, because a keepalive carries a digest of the membership, not of the routes. A
gateway ranks once per downlink transmission, so at 3,000 proxies placement is a large part of its cost per message.
Keeping the loop's threshold in a variable measured 10.0 us, on another VM, and was reverted.

**I9 without placement history.** The gateway does not read membership from etcd at all. It ranks the proxies that have a live
trunk. Under rendezvous hashing the phone's proxies are near the top of that order whatever its view was. If the first three
lack the endpoint or time out, the gateway asks the top 24, then all of them within a global rate. That also covers a case
that history cannot: a phone that reaches only a configured address, whose proxy is in no placement for it.

A gateway answers 480 early only if all proxies report absence and no trunk has opened or closed for 60 s.

**Which gateway.** Duplicate suppression works only if all copies of a message reach one gateway, and adding a gateway changes
the hash for messages in flight. Every copy carries the same deadline, so a gateway announces the range of deadlines for
which it is preferred. A joining gateway's range starts 3 s after it joined, and a draining one's ends 0.5 s after it said so.
A worker also waits up to 1 s after its first trunk for the others, or a restarted proxy would choose among fewer gateways
than its peers.

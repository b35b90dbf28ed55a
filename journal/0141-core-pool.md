# The core pool

## Problem

A gateway had one core address, resolved once, and one connection per worker. A hung node kept its phones, a BYE for
another node's call got 404, and Kamailio served all of a worker's phones with one process: 86 REGISTER/s with a 10 ms
lookup. The connection's queue was first in, first out, without deadlines.

## Choosing a node

| Question | Options | Choice |
|---|---|---|
| A phone's node | Round robin breaks digest challenges. A table per gateway is lost with it, and a copy after a crash would reach another node | Rendezvous hashing of endpoint and address among the nodes in the best state |
| A dialog's node | A table; a parameter in our Record-Route; the next Route that the node wrote itself | The next Route. It needs no new format, and works for calls from before an upgrade. It is followed only to a member, so a phone still cannot select a destination |
| Health | Watch real responses; probe | Probe. Responses may return through another worker, and a 503 to one call says little about the node |

`CorePool` has no I/O. Each worker has its own, and probes by itself: 2 probes a second and node cost less than a shared
view would. The simulator runs it, and checks that no gateway selects a node 3 s after its failure.

A returning node first got its phones back with its first probe response. At 2,000 calls/s, a Kamailio node that resumed
after 20 s then sent 570 new calls to voicemail: it corrects its clock every 5 s, and all its timers jumped. It now ranks
behind the other available nodes for 7 s.

Whether the *gateway* is usable is a different question from which node is best. On TCP it depends on TCP's
acknowledgements only. If it depended on probes, a core that ignores OPTIONS would make every gateway rank itself last,
and a drain could no longer move messages away. On UDP, probes are the only evidence.

## Connections and fairness

| Spread requests by | Result |
|---|---|
| Endpoint | One PBX still gets one core process |
| Call-ID | One flooding phone fills the core's receive buffer of every connection, and we cannot reorder what is in there |
| Call-ID, but one connection for an identity with over 32 KiB unacknowledged | Built first. With one phone sending 3 MB/s to a core that read 0.4 MB/s, 19 of another phone's 20 INVITEs took up to 0.04 s, and the one that hashed to the flooded connection 0.69 s. On aa7a684 none arrived within 10 s. TCP also shows a backlog only after every receive buffer is full |
| **Call-ID for up to 24 unanswered requests of an identity, and an overflow connection for the others** | Chosen (`ConnectionSelector`) |

A rate limit alone cannot tell a PBX that the core keeps up with from a flood that it does not; responses can. Only a
response to a request on a common connection returns a token. If those on the overflow connection did too, the backlog
would move to the common ones. Counting all outstanding requests instead would trap a PBX: once on one connection, it
would get one core process, and never catch up.

The first window counted only requests. Twenty requests of 30 kB a second still exceeded that core, and the other
phone's INVITEs took 3.6 to 5.3 s. A request now costs one more token for each 4 KiB, and they took 0.01 to 0.18 s. The
refill for lost responses also grew an answered flood's window without bound, so a response after 100 ms returns no token.

One agent registered through Kamailio with 8 TCP processes and a 10 ms sleep, in one 4 s run each on a busy 2-core machine:

| REGISTER/s offered | Answered on aa7a684 | Answered now |
|---|---|---|
| 200 | 90 | 200 |
| 500 | 88 | 465 |

Nothing answers a response, and it belongs on its request's connection. Responses therefore move to the overflow
connection only while their identity has 256 KiB unacknowledged, and a flood of them delays others once, by that much
plus the core's receive buffer.

A connection gives the kernel at most 128 KiB. The rest waits in a `FairQueue`, where it can be overtaken, withdrawn
or expire. A `FairPool` per worker bounds the sum over connections and the responses posted to other workers.

# Two copies, and a proxy that lacks a trunk

**Problem.** Each proxy selects the gateway from its own live trunks. If proxy A cannot reach gateway 1, it sends its copy to gateway 2
while proxy B sends the other to gateway 1, and both deliver. Without the mechanism below, `faults/trunk-cut.toml` duplicated 3,689 of
15,000 uplink messages. A cannot tell a cut trunk from a dead gateway, for which gateway 2 is right.

| Option | Verdict |
|---|---|
| A drops a copy marked as second | The first copy has the same problem, and the second may be the only one left |
| A declares itself unavailable while etcd lists the gateway | A killed gateway would stop all proxies until its lease ends |
| The phone selects the gateway | It learns of a dead one only by a timeout, and released phones cannot |
| Gateway 2 holds the copy while B has a trunk to gateway 1 | A phone that sent one copy waits for a timeout. Each gateway needs every proxy's list of trunks |
| **Gateway 2 passes the copy to B, if B has more live trunks than A** | No timer or state, and one integer in the heartbeat. The copy arrives two trunk crossings later |

When a gateway dies, the counts fall together, and a copy redirected meanwhile comes back. A proxy that failed silently together with
the gateway has been silent for at least 2 s when A notices, so it is not chosen.

We first chose the phone's third proxy, to keep the copies on separate paths. But if only that one reaches gateway 1, the
acknowledgement and the response have no path to the phone, although A and B agree on gateway 2.

**Costs.** A count does not say which trunk is missing, so all of A's fragments are redirected unless their message is already complete.
Both copies then depend on B; if B also fails, messages wait for 1.75 s and a retransmission. Two proxies that lack different trunks,
equally many, still cause the duplicates that P5 allows.

**Result.** On a 32-core VM, with the trunk cut for 60 s, none of 30,230 messages was duplicated or lost, and the largest added delay was
23 ms. A run on 2 saturated cores, with 445 ms of generator lag, had no duplicate either, but failed the limit of 50 ms with 1.7 s.

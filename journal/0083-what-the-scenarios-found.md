# What the first scenario runs found

These ran on 2 cores that other work kept saturated, which made several runs invalid and also
exposed the second and third finding.

| Scenario | Observation | Cause |
|---|---|---|
| `faults/gateway-stalls` | One of two gateways lost the core for 7 s; 166 uplink messages took over 5 s | Its trunks stayed live, so proxies kept choosing it. A gateway now reports an unreachable core |
| `faults/renewal` | 54 of 100 flows with a 20 s lifetime expired | The low-priority handshake thread got little CPU, and renewals were refused at the same queue delay as new flows. They may now wait 1 s |
| `overload/handshake-flood` | 17,807 of 36,252 handshakes were closed with no retry hint | A connection admitted before its ClientHello was in no queue, so admission saw an idle thread. Such admissions now reserve thread time, which limits only them, so stalled clients cannot lock phones out |
| `soak/random-30-minutes` | One duplicate among 179,883 messages came 0.8 s after a gateway's 1.6 s isolation had ended | Two proxies closed their trunks about then, probably because TCP's backoff prolonged the silence. The checker's gateway failure ended with the isolation, so the run failed. It now lasts one trunk silence timeout (3 s) longer; the scenario is unchanged |

The reservation explains only part of the flood's failures. At 1,000 handshakes/s it took timeouts
from 86 to 0 (one run each). At 4,000/s, 15,841 connections were still closed. There the generator got
0.2 cores and started only half of its handshakes, because 10,000 were open, which is more than the
proxy's limit of 8,192. Such a run is now invalid instead of failed.

In that soak run (135 events), peak memory from the second to the last quarter went from 137 to
139 MB for 6 proxies, 85 to 86 for the stores, 45 to 47 for the gateways and 34 to 39 for the generator.

The takeover benchmarks use uniform traffic at twice the peak rate. A flow gives one sample in each
direction, and at 2,100 messages/s a proxy's 500,000 flows yield at most 5,250 in 5 s, fewer under a
Zipf distribution; a p99.9 needs 10,000.

## On an idle 32-core machine

All 26 fault, 3 membership and 6 overload scenarios passed there, at 5efbf93 or c969ef5, but not all at the first attempt.

| First result | Cause | Change |
|---|---|---|
| 7 invalid, and `store-growth` failed: a node could not bind its port | That machine's ephemeral range was the one that clusters chose from (0040) | The range is read from the kernel. The repeat ran with the machine's range moved instead |
| 8 invalid: no route to any node under `isolate` | The namespace inherited `arp_ignore = 1` | The tool resets it |
| `nat-expiry` invalid: etcd elected no leader | Probably a port too | |
| `handshake-flood`: goodput 72% of its peak | Generator and cluster shared 2 cores, and the low-priority TLS thread got under half of one | None. It passed with 95% on 4 cores, so **it is still a miss on 2** |
| `benchmarks/handshake-overload`, 20,000/s: 7,633 connections got no verdict | 64 accepts per iteration, in a loop that now batches for 2 ms | 512 per iteration: none without a verdict, goodput 94% of its peak, no message lost |

The second soak run passed: 179,985 messages, 45 undelivered (none that P2 covers), 24 duplicates at gateway failures, no new
handshake.

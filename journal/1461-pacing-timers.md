# 1461: Pacing timers saturated the trunk threads

**Problem** ([1202](1202-sharing-threads.md)). At 140,000 messages/s, trunk threads took twice their usual time for each message, and the cause was not traced.

The profile's top function was `_raw_spin_unlock_irqrestore`, at 12%. **We took it for wake-ups,** but those were 2%. Its other callers were `tcp_write_xmit` and timers' softirqs. These hosts default to BBR, which without the `fq` queueing discipline
arms a high-resolution timer whenever a segment is early, and in a VM each costs an exit. Without offload, that is nearly every segment of a fast connection. The many slow connections of 0.4.0 were rarely paced.

| Option | Verdict |
|---|---|
| Leave it to the operator | Debian defaults to CUBIC, which has no such timers, but BBR is common |
| Always Reno, which any process may select | Proxies: 32.9 to 20.5 µs a message. But a trunk shares its link with keepalives, which do not yield, so it must not halve its rate at each loss. Not run on such a link |
| Reno only once a connection is fast | A socket that has had BBR stays paced. In a bare transfer, 0.30 s of CPU time fell to 0.20, against 0.15 with Reno from the start |
| **Reno from the start, and the host's default for 30 s after losses or a queue** | Chosen |
| Several connections for a busy pair | Not needed after this |

**The first version gained nothing,** because any loss ended Reno. Loopback reorders about 1% of a fast connection's segments. It now takes 3% within 100 ms.

Connections to the core have no periodic sample, and leave Reno for good after a stall of 200 ms.

| One worker without offload, single runs on a shared Xeon VM | Before | After |
|---|---|---|
| Trunks, at 40,000 messages/s: proxies' µs; median added delay | 28.5; 12 ms | 19.7; 4 ms |
| The core's connections too, at 80,000: the gateway's µs | 23.1 to 24.8 | 14.2; 18.9 in a run with Reno as the host's default |

With offload, or at the deployment's load, Reno made no measurable difference. `lossy-gateway`, `avoided-gateways` and `test_trunks.py` pass with the trunks' change. No run has tested a host whose default is CUBIC.

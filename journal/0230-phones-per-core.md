# Phones per core of the whole edge

**Problem.** Entry 0033 compared single operations on one proxy. A phone costs sigedge two keepalives, two copies of each message, a
gateway and stores, so those ratios overstated its advantage. The goal is twice the best peer's phones per core, at a production proxy's
load and at the highest load with a p99 under 5 ms.

## Roofline, written before the runs

500,000 phones send a keepalive every 30 s and share 2,100 messages a second. The unit costs are those of 0033.

| Per proxy | Work per second | At production load | With no wake-ups |
|---|---|---|---|
| Kamailio | 16,700 keepalives, 2,100 messages | 45 and 70 us: 0.90 cores | 26 and 32 us: 0.50 cores |
| The kernel's UDP path, at sigedge's rate | 34,000 + 6,300 datagrams each way | 9 us: 0.36 cores | 7 us: 0.28 cores |
| sigedge's own work on them | 40,300 | 1 us: 0.04 cores | 0.04 cores |
| Trunks and gateway | 2,100 messages, twice | 100 us: 0.21 cores | 25 us: 0.05 cores |
| Best ratio on sockets | | **1.5** | **1.35** |

Twice Kamailio's figure allows 0.45 and 0.25 cores. The bare UDP path takes 80% of the first and more than all of the second, so the
prediction is a miss at both loads, whatever is done in user space.

# Overload on a small machine

**Problem.** A worker saturates at over a million phones, so every overload scenario needed 32 cores and minutes of handshakes. The
generator also distorted them in two ways. It grouped keepalives with `UDP_SEGMENT`, and within one machine the steering program saw the
group's size and chose the message socket. And its phones had neither the TCP fallback nor MTU probes.

Keepalives are no longer grouped. That makes `benchmarks/deployment.toml`, which depended on the grouping (0020), more expensive; it has
not been run since.

**Options for a limit on a node's CPU time.**

| Option | Verdict |
|---|---|
| A cgroup's quota | What operators use, but it needs privileges, has two interfaces, and is enforced at timer ticks. Not built |
| A busy loop on the node's CPU | Wastes the cores that are scarce. Not built |
| A delay in the worker | A test back door in the product. Rejected |
| SIGSTOP and SIGCONT, with the excess CPU time deducted from later periods | **Chosen** |

Single runs on 2 or 3 cores of a busy machine:

| Version | Result |
|---|---|
| A period of 5 ms | A gateway at 10% of a core and a seventh of its capacity had a p99 of 27 to 53 ms. A SIGSTOP that is 3 ms late costs a stop of 30 ms |
| Signals from a real-time thread | 13 to 18 ms |
| The same, for proxies | 3,500 datagrams/s overloaded a proxy at 6%: each period wakes all its threads twice |
| 1 ms of CPU time in each period, however long | 2,400 datagrams/s need between 3 and 4% |
| One unused quota is kept | Without that, nine proxies on three cores got two thirds of their limit; with it, on four cores, all of it |

The gateway carried 6,000 messages/s at 10% and fell behind at 8,000, which agrees with 60,000 for a whole core.

**What it found at once.**

- With the TCP fallback on, an overload of about 20% became a collapse. Dropped keepalives made 2,000 phones a second open connections,
  which took all the proxies' CPU time: replies fell from 4,200 to 700 a second.
- After a 10x surge, the message socket held over 10 s of datagrams. For the rest of the run the worker relayed 6,700 fragments a second
  that had all expired, and retransmissions kept the socket full.

- The small takeover scenarios repeat the full-size results, misses included. `overloaded-takeover` (82e2ff6) lost nothing, but 8,275 of
  60,000 phones repaired late. `successive-faults` (47e9159) lost 70 downlink messages after the restart of all proxies, repaired 1,243
  phones late, and was 27% above its normal datagram rate 18 to 33 s after the pause. Its first limit, 3%, was wrong: the proxies needed
  2.3% without a fault, not half.

**Limits.** Buffers are not scaled with the CPU time, so queues last longer than at full size. All threads share the limit, so handshakes
compete with the worker.
Every batch of work takes 20 times as long at 5%, so the takeover p99.9 was 77 to 207 ms, and both scenarios miss their limits for it,
which allow only for the period.

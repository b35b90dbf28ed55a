# 1202: Threads follow the load

**Problem.** After [sharing trunks](1200-shared-trunks.md), a lightly loaded node cost *more*: each frame woke the trunk thread and then a worker. In the gateway's profile, 44% was the kernel, and over half of that switching tasks and waking others.

| CPU time for each message of `bench/trunks/small.toml`, single runs on a busy machine | Proxies | Gateway | Gateway's wake-ups |
|---|---|---|---|
| Four workers, a connection for each pair | 252 µs | 200 µs | 2.9 |
| Four workers and a trunk thread | 294 | 229 | 5.0 |
| One worker, which has no trunk thread | 182 | 129 | 1.4 |
| **Four workers, taking turns on one thread** | 205 | 140 | 1.4 |

The number of workers cannot follow the load, because it decides which one owns a flow. The number of threads can. `net::LoopGroup` packs event loops onto threads once a second, up to half a thread's time. One that is 80% busy for 20 ms, or leaves work in two
successive batches, returns every loop to its own. It measures elapsed time, so a machine whose CPUs are taken keeps more threads.

A batch interval of 3 ms saved a similar part at 5,500 messages/s (104 to 78 µs, with one core connection), but would cost that delay at every load.

## One trunk thread was too few

The first version had one. At 140,000 messages/s, just above what four gateway workers carry, it delivered 1.3 to 1.5 of 2.8 million messages, with delays of 11 s. Release 0.4.0 delivered 2.5 to 2.7 million. The thread took 6.4 µs a message in all three runs, which is 0.9 cores.
No smaller test had shown it. A gateway now has one for every two workers, plus one. A proxy keeps a single one, which took 9 µs a message.

In the same change, a worker handles all its trunk input in each iteration. A limit of 256 KiB had hidden its backlog from its admission, and kept acknowledgements behind it.

**That only narrowed the regression.** Three alternating runs of `bench/trunks/overloaded.toml`:

| | 0.4.0 | Three trunk threads |
|---|---|---|
| Delivered of 2.8 million | 2.58 to 2.69 | 1.98 to 2.55; the worst run waited 23 s for the host's CPUs |
| Added delay: median; p99 | 0.05 s; 1.3 to 1.6 s | 1.1 to 1.5 s; 8.9 to 10 s |
| Gateway, for each message | 25 µs | 27 µs in workers and 20 µs in trunk threads |

All trunk threads were still saturated, now the proxies' too. At 50,000 messages/s through one connection they take 10 µs a message, with kernel functions at the top of the profile. Why it doubles was not traced.
Admission counts a trunk's delay only after seconds, so nothing refuses requests early when these threads are the limit. Untried: several connections for a busy pair of processes, and a larger unsent limit than 32 KiB.

## Against 0.4.0

Three alternating runs each on an otherwise idle 32-vCPU AMD EPYC VM, with the first four cases at once on separate CPUs. The new code is that of all changes until then, with one trunk thread; with three, `gateway` took 98 to 117 µs and `small` 171 to 198. Loopback charges a sender the receiver's softirq time.

| Case | Measure | 0.4.0 | Now |
|---|---|---|---|
| `gateway` | Gateway: segments; µs | 10.2 to 10.3; 219 to 226 | 5.4 to 5.5; 89 to 120 |
| | Added delay in ms: median; p99 | 0.8 to 0.9; 3.8 to 6.2 | 4.1 to 4.4; 8.8 to 9.6 |
| `proxy` | Proxies: trunk segments; µs | 7.5 to 7.6; 283 to 308 | 4.2; 152 to 168 |
| | p99 in ms | 2.6 to 4.2 | 2.9 to 3.3 |
| `small` | Proxies; gateway, in µs | 276 to 296; 210 to 225 | 257 to 285; 169 to 187 |
| | p99 in ms | 1.4 to 2.3 | 2.0 to 2.2 |
| `saturated` | Gateway: µs for each offered message; share delivered | 22.5; 73 to 82% | 24.5; 69 to 77% |

**Both goals for the gateway are missed:** 11 µs saturated, and 40 µs in the deployment. The saturated profile is flat: kernel 30%, SIP parsing and string functions about 15%, the fair pools' hash table 6%, and nothing else over 4%.
At the deployment's load, a thread wakes for about three messages, and does the same work with cold caches at twice the cost. Larger batches would need more than the 4 ms that they already add.

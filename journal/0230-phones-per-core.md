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

## Method

`bench/peers/run` on three 32-core AMD EPYC VMs: A at b8d3a9a, B and C at 806d7f0. Every system gets keepalives and messages together, both
ways, with the same sizes and Zipf exponent. Both generators block in epoll and send on a 1 ms timer, with no segmentation offload.

- **sigedge** has 2 proxies, a gateway and 3 stores, with one worker each. Cores are their sum divided by 2, without etcd.
- **The peers are scaled.** A process could have 20,000 descriptors, so 8,000 connections carry the rates of all phones. That spares them
  cache misses. Kamailio is stateless, and HAProxy only copies bytes.
- **Sockets.** sigedge's phones share 128. On B, the echo took 0.337, 0.296 and 0.379 cores with 128 client sockets, against 0.376, 0.297
  and 0.388 with 8,000. So sharing may understate the UDP path by 0 to 10%.

## 500,000 phones a proxy: missed

| Cores (p99, ms) | A | B | C |
|---|---|---|---|
| sigedge, 1 million real flows | 0.758 (2.4) | 0.725 (2.3); two runs timed out | |
| aa7a684, the same | | 0.843 (2.0), 0.714 (1.6), 0.860 (4.1) | |
| sigedge, 30,000 flows | 0.753, 0.725 under perf | 0.732 under perf | |
| Kamailio | 0.844 (1.7) | 0.978 (47.7), 0.725 (1.5), 0.938 (1.6) | 0.814, 0.737, 0.713 |
| HAProxy, 2 threads | 1.271 (1.4) | 1.265, 1.046, 1.427 | |
| UDP echo | 0.418 at 40,300/s | 0.376, 0.297, 0.388 at 38,600/s | |

The ratio to Kamailio is 1.11 on A, and 1.00 to 1.35 on B. On B both sigedge builds loaded OpenSSL 3.5, and the peers 3.0. B's host was
contended during aa7a684's first and third runs. Its quiet run equals the current code, so fewer keepalives and their batching about pay
for second copies, and **no gain over aa7a684 is shown.** Proxies hold 666 to 671 bytes a phone, against 422 to 433.

A handshake at 167/s per proxy cost 1.91 ms on B (aa7a684: 2.41, 2.06, 2.62), 40% of it in stores. That includes ending another flow, and
the idle nodes. Kamailio took 2.90, 2.03 and 2.84 ms; HAProxy 1.44, 1.25 and 1.64, and 1.93 on A.

## The highest load: missed as far as measured

C, three alternating runs of 2.5 s a step. Cells are thousands of phones per core (p99, ms). sigedge had **16,000 flows a proxy** with a
shorter keepalive interval, and **`handshake.max_data_path_load = 1`**. With the default on A, the last phones of the 750,000 step were
still connecting after 40 s.

| Phones a proxy | sigedge | Phones | Kamailio | Phones | HAProxy, 1 thread |
|---|---|---|---|---|---|
| 750,000 | 848, 850, 839 (2.8) | 600,000 | 708, 715, 731 (3.0) | 300,000 | 443, 379, 440 (2.4) |
| 900,000 | 934, 941, 864 (3.6) | 650,000 | 670 (10.6), **782** (1.5), 750 (1.6) | 350,000 | 444, **400**, 453 (4.5) |
| 1,050,000 | 1,017, 1,012, 941 (3.6) | 700,000 | **777** (1.8), 662 (29.7), **690** (3.7) | 400,000 | **485** (4.3), 438 (5.4), 507 (3.5) |
| 1,200,000 | **1,111, 1,103, 1,101** (3.5) | 800,000 | all over 8 ms | 450,000 | 494 (42), 449 (77), **518** (4.4) |

A single p99 is the worst of the cell. The ratio is 1.41 to 1.60. The series ended before sigedge's limit, with the proxy at 0.85 cores, so this
is a lower bound for the scaled setup. Twice Kamailio would need about 1.7 million phones on one worker.

## Profile

`perf record -e cpu-clock` on A, with 30,000 flows at the production rates, connecting included. Proxies take 76% of the edge, the gateway
22% and stores 1%.

| Proxy worker | Share |
|---|---|
| Kernel: `_raw_spin_unlock_irqrestore` | 34% |
| The rest of the kernel; no other symbol exceeds 3% | 52% |
| Our code | 8% |
| Cryptography and libc | 6% |

Timer samples land on that symbol after any section with interrupts disabled. It is probably the waking of the generator's threads, which
loopback charges to every server and a network card would not; we did not confirm that by call graph. The gateway spends 2.4 times as long in
the kernel as in its own code. So only fewer packets or a kernel bypass can reach the goal.

## Wrong guesses

- A message is 2.2 datagrams at the proxies, not the roofline's 3.
- We expected a million phones to connect in a minute. It took about 150 s. On OpenSSL 3.0, eight handshake threads spent 55% of their time
  in libc, probably in locks, but 3.5 did not help, and our 240 s limit cost two of B's runs. The generator's default
  `connect_concurrency` is the next suspect.
- Two workers for all. Kamailio with two TLS workers reset a connection while phones were connecting; the cause is unknown.

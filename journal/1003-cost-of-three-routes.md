# 1003: What the third route costs

**Question.** A phone now keeps [three routes](1000-three-routes.md), and sends three keepalives a round for one reply. In 0.4.0 it sent two for two.
The goal was no more CPU time and memory per phone than in 0.4.0.

**Memory misses the goal: 1.19 kB a phone against 0.92.** CPU time is 12% lower in three short runs, but was 5% higher in the one run with all phones, so that goal is not shown either.

## Method

The builds are b5513c7 (0.4.0) and 8e8b88b6, each with its own `sigedge-load`. They ran in turn, one at a time, on an otherwise idle VM with 32 AMD EPYC vCPUs of family 25. The clusters' files were in `tmpfs`.
Cores and memory are sums over three proxies with one worker each, one gateway and three stores, without etcd. They come from the report's `time_series`: the mean CPU time of a window, and the resident memory at its end.
At each window's start, the proxies held 2.00 or 3.00 flows per phone, so every route was open.

## The packet rates of 1.5 million phones

To connect in 20 s, a tenth of the phones send keepalives ten times as often. There is no churn, the generator does not batch, and the window is from 6 to 24 s.

```toml
run.duration_s = 24
cluster = { proxies = 3, handshake_threads = 6 }  # And routes_per_phone = 2, for "Two".
phones = { count = 150_000, keepalive_interval_s = 3, rtt_ms = [20, 300] }
traffic = { uplink_per_s = 3150, downlink_per_s = 3150 }
generator = { phone_threads = 8, handshake_threads = 12, core_threads = 2, connect_concurrency = 2048 }
expect.max_undelivered = 0
```

| Routes | Datagrams/s: in, out | Cores: proxies, gateway, stores | Total | MB: proxies, gateway, stores | Added delay, p99 |
|---|---|---|---|---|---|
| Two, 0.4.0 | 116,000, 118,000 | 1.575, 0.501, 0.024 | 2.10 | 266, 68, 236 | 1.8 ms |
| | | 1.591, 0.521, 0.025 | 2.14 | 264, 68, 231 | 2.0 ms |
| | | 1.628, 0.511, 0.023 | 2.16 | 234, 69, 235 | 1.9 ms |
| Three | 167,000, 67,000 | 1.370, 0.483, 0.028 | 1.88 | 271, 70, 251 | 1.6 ms |
| | | 1.354, 0.473, 0.027 | 1.85 | 295, 70, 248 | 1.6 ms |
| | | 1.364, 0.487, 0.031 | 1.88 | 270, 68, 250 | 1.6 ms |
| Two | 116,000, 67,000 | 1.298, 0.516, 0.031 | 1.85 | 280, 70, 245 | 1.6 ms |
| | | 1.221, 0.477, 0.027 | 1.73 | 270, 69, 240 | 1.6 ms |
| | | 1.244, 0.489, 0.028 | 1.76 | 270, 70, 241 | 1.6 ms |

All nine passed, and lost none of their 151,000 messages. By the medians, the new code saves 18% with two routes, and the third route adds 7% to that.
If nothing else matters, 51,000 fewer replies a second saved about 0.35 cores in the proxies, and 51,000 more keepalives cost 0.12. On the loopback interface, a sender also pays for delivery, which favours that exchange.
Fixed costs dominate the memory at this size, and runs differ by 30 MB, so these runs say little about memory per phone.

## 1.5 million phones

This is `scenarios/takeover/kill.toml` from 3 to 15 s, before its fault, with 30 s keepalives and 500 handshakes a second. Each row is one run; 0.4.0's ended at 15 s.

| Routes | Datagrams/s: in, out | Cores: proxies, gateway, stores | Total | MB: proxies, gateway, stores | Per phone | Connecting |
|---|---|---|---|---|---|---|
| Two, 0.4.0 | 119,000, 120,000 | 2.020, 0.485, 0.349 | 2.85 | 1,054, 62, 257 | 915 B | 125 s |
| Three | 171,000, 70,000 | 2.105, 0.504, 0.384 | 2.99 | 1,469, 62, 246 | 1,185 B | 159 s |

The proxies hold half as many flows again, at 277 bytes for each added one. The new code with two routes did not run at this size.

**The short runs' saving did not appear here, and the cause is not traced.** Three things differ. The flow tables are ten times as large, so a keepalive probably misses the cache more often. Each new phone opens a third
route, with one more store read. And the generator batches, so a reply wakes no thread and is cheaper to begin with. The gateway, whose work is the same, also took 4% more, so the 5% may be noise.

## Takeover

Each scenario ran once, with three routes. `nine-proxies-faults.toml` had all 4.5 million phones, but was cut to 75 s: the zone's return and the two later crashes did not run.

| Fault | Takeover p99.9: uplink, downlink | Slowest | Samples | Generator lag p99.9 | Phones left with under two routes; last repair |
|---|---|---|---|---|---|
| One of three proxies crashes | 5.8, 5.4 ms | 8 ms | 9,857 | 1.7 ms | 123; 0.5 s |
| One of nine crashes | 7.4, 7.1 ms | 9 ms | 9,694 | 2.6 ms | 112; 0.6 s |
| Its zone is lost 35 s later | **12.7, 13.6 ms** | 17 ms | 21,349 | 7.7 ms | 246; 21 s |

| Scenario | Lost messages | Repeated handshakes | Peak packet rate | Added delay: p99.9 without a fault; p99 and maximum of the run | Result |
|---|---|---|---|---|---|
| `kill` | 0 of 346,536 | 0 | 0.97 | 5.1; 4.5 and 13 ms | Passed |
| `nine-proxies-faults` | 0 of 1,417,905 | 0 | 1.06 | 6.0; 21 and 113 ms | Failed only by the zone's takeover delay |

**The zone's loss misses the goal of 10 ms.** The generator's lag counts towards the delay and tripled there, so it may explain the miss; one machine cannot tell. The run's p99 of 21 ms is not traced either:
the generator's lag was 8.3 ms at p99, and 14 of the 32 CPUs were idle on average. In the 35 s after the crash, 1.02 million phones replaced their third route, half of them within 17 s.

Before the faults, the nine proxies took 6.16 cores and 4,363 MB, the two gateways 1.85 and 197, and the stores 0.70 and 303. That is 1,081 bytes a phone. Connecting took 337 s.

## Two or three

`flow.routes_per_phone = 2` saved 6% of the CPU time and 31% of the inbound datagrams, and should save the 277 bytes. In exchange, every phone of a failed proxy must repair within one interval, which
[raised the packet rate](1000-three-routes.md#a-crude-patch-first) 1.5 to 1.7 times in the prototype. With three, a crash left about a hundred phones to do so. Three stay the default.

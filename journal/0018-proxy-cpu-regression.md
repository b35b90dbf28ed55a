# The proxy's CPU time after the memory and congestion changes

## Question

Flows became smaller (0016), the allocator changed (0085), and a worker drains more datagrams in one iteration. What did that cost on
the data path?

## Whole process

`bench/cluster/measure_cluster.py OUTPUT GROUP --sigedge FILE`, three alternating runs on a 32-core AMD EPYC VM, all under the generator
of `f7d3dce`. Every run passed the checker and delivered every message.

| Case | Commit | Proxy CPU, s | Gateway CPU, s | Added delay p99, ms | p99.9 | Median us per datagram |
|---|---|---|---|---|---|---|
| `production`, 15 s | `3947c64` | 5.99, 5.99, 6.24 | 2.51, 2.47, 2.67 | 1.45, 1.52, 1.54 | 2.3, 2.8, 3.1 | 10.2 |
| | `f7d3dce` | 7.06, 7.45, 6.99 | 2.76, 2.87, 2.61 | 1.58, 1.69, 1.59 | 3.6, 4.1, 3.9 | 12.0 |
| `workers-1`, 10 s | `3947c64` | 5.61, 5.77, 5.79 | 4.53, 4.61, 4.63 | 2.19, 2.18, 2.24 | 4.5, 3.2, 3.8 | 8.5 |
| | `f7d3dce` | 6.46, 6.16, 6.11 | 4.53, 4.35, 4.32 | 2.70, 2.37, 2.43 | 6.4, 6.8, 6.6 | 9.1 |
| `workers-4`, 10 s | `3947c64` | 35.0, 35.3, 36.2 | 12.9, 13.4, 12.9 | 3.74, 3.28, 118 | 6.2, 12.9, 149 | 7.8 |
| | `f7d3dce` | 39.5, 37.7, 38.6 | 10.6, 11.0, 10.9 | 148, 43, 156 | 162, 57, 176 | 8.6 |
| `workers-8`, 10 s | `3947c64` | 51.3, 50.5, 51.7 | 16.2, 15.8, 16.3 | 2.59, 2.45, 2.51 | 4.7, 3.4, 3.9 | 9.4 |
| | `f7d3dce` | 57.0, 53.5, 55.7 | 15.1, 14.0, 14.8 | 2.69, 2.38, 2.46 | 4.2, 2.9, 3.3 | 10.2 |

The proxy is 7 to 18% slower, outside the old range in every case. A production proxy still has a p99 under 2 ms. Four workers had about
12% headroom at 450,000 datagrams/s and are now saturated: they caused 1,067, 0 and 3,634 spurious retransmissions, against 0, 0 and 1,204.

## User space

`data_path_benchmark`, CPU time in ns, three alternating runs on another VM.

| Commit | Keepalive | 800 B up | Ack up | 800 B down | Ack down | Heap bytes per flow |
|---|---|---|---|---|---|---|
| `8687672`, cached keys | 681, 553, 529 | 712, 699, 683 | 419, 406, 366 | 581, 574, 555 | 328, 369, 292 | 287 |
| `32deb9f`, derived keys and the arena | 1122, 1015, 1244 | 988, 938, 1201 | 681, 685, 822 | 852, 960, 992 | 603, 679, 605 | 200 |

A keepalive needs two keys, and costs 0.57 us more. That is most of the 0.6 to 0.8 us in the `workers` cases, but only a third of the
1.8 us in `production`. The remainder was not profiled.

## Keying HMAC once

A keepalive and its reply derive two keys from one secret. A worker now keeps the keyed HMAC of its latest flow, which saves 2 of their 8
SHA-256 blocks. Five alternating runs of `receive_frame/keepalive` on the 2-core machine gave 1273, 1313, 1336, 1300 and 1278 ns before,
and 1198, 1136, 1194, 1306 and 1279 ns after. The median gains 0.1 us, and two of the five pairs show no gain. Storing that state in every
flow would save 2 more blocks, but add 64 bytes a phone.

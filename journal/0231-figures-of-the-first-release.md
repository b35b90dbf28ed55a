# The figures of release 0.1.0

The performance and capacity pages now describe only the current code. These sections of their earlier versions hold results and formulas
that no other entry has in full. They are from AMD EPYC VMs, and predate redundant delivery. The remaining sections repeated entries 0015,
0016, 0018 and 0033.

## Takeover

```sh
scenarios/run scenarios/benchmarks/takeover-kill.toml
```

Three proxies serve 500,000 flows each, at 50 ms RTT. Traffic is uniform and twice the peak load,
which yields over 10,000 samples in each direction. Takeover delay is the time from a message's
scheduled send to its delivery, less the one-way network delay. The goal is a p99.9 under 500 ms and
a maximum under 1 s. No run had a new handshake or a second store write.

| Scenario | Uplink p99.9 / max | Downlink p99.9 / max | Checker |
|---|---|---|---|
| `takeover-kill`, plotted below | 172 / 177 ms | 259 / 266 ms | Passed |
| `takeover-pause` | 173 / 175 ms | 257 / 264 ms | Passed. Some messages took 0.7 s when the proxy resumed |
| `takeover-isolate` | 174 / 180 ms | 255 / 267 ms | Passed |
| `takeover-cold`: no standby, and no record in the page cache | 175 / 182 ms | | Passed |
| `burst-standby`: all 500,000 phones send at the crash | 1.77 / 1.78 s | 393 / 398 ms | Passed |
| `burst-cold`, the worst of three runs | 4.59 / 4.64 s | | Passed |

![Added delay over time while a proxy is killed](0231-takeover.svg)

Every message was delivered. A takeover costs one retransmission timeout: 1.5 RTT + 80 ms at a phone,
and 250 ms at a gateway that has no recent sample. Without a standby, downlink waits for the phone's
next keepalive.

## Goals

| Goal | Result |
|---|---|
| Takeover p99.9 under 500 ms | Met for a crash, a pause, isolation and cold takeover |
| 500,000 simultaneous messages within 2 s, or 5 s cold | Met at a crash, with little margin. Through one gateway's 4 workers (`gateway-burst.toml`), **missed** in two of four runs: 1.73 to 2.07 s |
| Spurious retransmissions under 0.1% | Met at 50 ms RTT: none, or 0.02% with loss and reordering. **Missed** at 100 to 300 ms RTT with reordering: 4.3% |
| Added delay p99 under 2 ms at peak load | Met |
| CPU at most 1/5 of the best peer's | **Missed:** 1/3.1 for keepalives and 1/2.2 for messages. Bare UDP alone takes 1/4 to 1/5 |
| CPU within 1.5 times bare UDP | Met for keepalives (1.2). **Missed** for messages (2.3), which also cross a TLS trunk |
| Memory at most 1/50 of the best peer's | Narrowly met per added phone: 1/51 of HAProxy's, with 25-byte identities. It is 1/45 with fixed memory, and 1/40 with huge pages as well |
| 450,000 messages/s on 4 cores, near-linear to 8 workers | Every message is delivered, with `max_data_path_load = 1`, but 4 workers are saturated |
| Gateway: 100,000 messages/s per core | Met in all runs of group `gateway` with 1 and 2 workers (p99 of 3 to 10 ms), and in 2 of 3 runs with 4 ([runs](0065-gateway-rate.md#runs-with-the-checker)) |
| Handshake under 0.7 ms | Met on OpenSSL 3.5 at 2,000/s: 0.56 to 0.64 ms. **Missed** at a production proxy's 170/s (0.86 to 1.09 ms) and on Debian 12's 3.0 (0.77 to 1.31 ms). The same binaries run on both (`bench/handshake/measure_handshakes.py`) |
| Store: 40,000 writes/s with 300,000 reads/s; catch-up in 5 s | Met. See [performance.md](../docs/performance.md#stores) |

## Load

For `N` flows, a keepalive interval of `K` seconds, `M` SIP messages/s and `H` handshakes/s:

| Cluster total | Steady state | For `K` seconds after a zone is lost |
|---|---|---|
| Datagrams/s that proxies receive | `2.2 N/K + 1.2 M + 4 H` | `3 N/K + 1.2 M + 4 H`, on two thirds of the proxies |
| Resident flows | `2 N` | `2 N`, on two thirds of the proxies |
| Store reads/s | `2 H` | `0.75 N/K + 2 H`, on two thirds of the stores |
| Store writes/s | `3 H` | `2 H` |
| Store disk per zone | `200 B x H x` flow lifetime | The same |

## Cost of a process

CPU time grows more slowly than load, because a busy thread handles many events per wake-up. Rates
are in thousands per second.

| Process | Cores | Memory | Connections `c` |
|---|---|---|---|
| Proxy | `0.057 d^0.6` per worker with `d` datagrams, plus 1.1 ms per handshake | 29 MB + 170 B per resident flow + 37 kB `c` | workers x (gateway workers + stores) + stores |
| Gateway | `0.2 m^0.35` per worker with `m` messages | 23 MB + 4.5 MB `m` + 37 kB `c` | workers x proxy workers |
| Store | `0.23 o^0.55` for `o` reads and writes | 110 to 380 MB + 37 kB `c`, plus page cache for its disk | proxy workers + proxies |
| etcd member | 0.03 + 0.001 per proxy | 50 MB + 0.23 MB per proxy | about 1 per node |

A proxy also keeps 8 bytes for each unexpired flow that it has evicted. It refuses new flows while a
worker runs, or waits for a core, over 85% of the time.

The constants come from `scenarios/benchmarks/takeover-kill.toml`, `one-proxy.toml` and
`deployment.toml` (without segmentation offload) on 32 cores, the [store benchmark](../docs/performance.md#stores), a saturated gateway worker, and
`scenarios/machines/zone-loss-1-million.toml`. They were not fitted to the run below.

| 10 million flows, 1,020 proxies, steady state | Predicted | Measured |
|---|---|---|
| Datagrams/s | 430,000 | 424,000 |
| Store reads/s after the zone's loss | 132,000 | 134,000 |
| Proxy | 0.037 cores, 35 MB | 0.043 cores, 37 MB |
| Gateway | 0.26 cores, 70 MB | 0.32 cores, 81 MB |
| Store | 0.17 cores, 187 MB | 0.20 cores, 124 MB |
| etcd member | 1.05 cores, 285 MB | 0.61 cores, 258 MB |

The CPU formulas are up to 20% low.

## 12 million flows

```sh
scenarios/run scenarios/benchmarks/deployment.toml
```

24 proxies have 500,000 flows each, and share 450,000 messages and 4,000 handshakes a second, with
standby keepalives on top. Cluster and generator run on one 32-core, 64 GiB VM, with OpenSSL 3.5 and
transparent huge pages set to `always`. The 12 million connect in 676 s, with one store write each.

| Event | Takeover p99.9, uplink / downlink | Maximum | Samples each way |
|---|---|---|---|
| A proxy is killed | 262 / 281 ms | 289 ms | 2,600 |
| A proxy is paused for 10 s | 268 / 291 ms | 292 ms | 2,800 |
| A zone is lost in a 10x SIP burst | 301 / 291 ms | 344 ms | 179,000 |

All 11 million messages were delivered once, and no phone repeated its handshake. The slowest message
took 1.1 s, after the paused proxy had resumed.

- **The machine is barely large enough.** A second run, on a slower VM, took 709 / 504 ms for the zone,
  and was invalid because the generator's lag was 108 ms at p99. Of four runs with other settings, two
  passed, one missed the zone's goal of 1 s, and one missed it and was invalid. None lost a message
  ([all runs](0019-twelve-million-flows.md#the-full-runs)).
- **New flows wait.** From the burst to the end, 33 s later, only 293 of the 4,000 a second were
  admitted. The others got retry hints.
- **Do not size from this run's CPU time.** It uses batch intervals that add 25 ms, and
  `worker.segmentation_offload`, which saves this much only because simulated phones share sockets.
  Without offload and with shorter batches, the steady state takes 14 cores in proxies, 2 in gateways
  and 1.4 in stores. `zone-in-surge.toml` loses a zone without offload at 3/8 of the size, in
  223 / 270 ms.

## Many machines

The two `scenarios/machines/zone-loss-*.toml` put the same load on each machine, lose a zone silently,
and restart it 80 s later. Half of the proxies' machines also have a store. They use **60 s
keepalives**, because the test machines' tunnelled network was too costly for the default of 30 s.
The figures are from [one run](../docs/load-testing.md#several-machines) each, on VMs of 4 and 6 cores whose
speeds vary by up to a factor of 2. Every promise held in both.

| | 15 machines | 123 machines |
|---|---|---|
| Commit | 64c6969 | 0c9221d |
| Flows; time to connect them | 1 million; 218 s | 10 million; 258 s |
| Proxies, stores, gateways | 102, 3, 2 | 1,020, 30, 20 |
| SIP messages/s, handshakes/s | 4,200, 333 | 42,000, 3,330 |
| Undelivered or duplicated messages | 0 of 713,105 | 0 of 7,138,455 |
| Zone takeover, uplink: p99.9, maximum | 198, 203 ms | 371, 535 ms |
| Zone takeover, downlink | 509, 509 ms | 299, 975 ms |
| Largest added delay after the zone's return | 67 ms | 368 ms |
| Proxy, steady state: cores, MB, descriptors | 0.045, 34, 29 | 0.043, 37, 101 |
| Gateway | 0.33, 36, 129 | 0.32, 81, 1,119 |
| Store | 0.20, 118, 240 | 0.20, 124, 2,136 |
| etcd member | 0.13, 73, 139 | 0.61, 258, 1,137 |

Takeover stays under 1 s, and the CPU time of proxies, gateways and stores is flat. Connections, their
memory and etcd's load grow with the number of proxies. The smaller run's commit has no congestion
control, so the delays differ by build as well as by size.

**Recovery from a saturated network is not shown at this size.** The busiest machine received 42,000
packets/s, and these machines start to lose packets at about 50,000.

## 120 million flows (extrapolated)

No run had this size. With `K` = 30, 500,000 SIP messages/s, 40,000 handshakes/s and 6-hour flows:

| Role | Count | Each, steady state | Each, after a zone is lost |
|---|---|---|---|
| Proxy, 2 workers | 240 | 40,000 datagrams/s, 0.9 cores, 0.2 GB | 80,000 datagrams/s, 1.3 cores, 0.3 GB |
| Store, 8 workers | 18 | 11,000 operations/s, 0.9 cores, 29 GB of disk | 263,000 operations/s, 4.9 cores |
| Gateway, 8 workers | 12 | 42,000 messages/s, 2.9 cores | 6.4 cores in a 10x SIP burst |
| etcd member | 3 | 0.3 cores, 105 MB | About twice the CPU |

**The first resource to run out is the stores' page cache.** A zone's loss causes 3 million reads/s.
A store serves 300,000 a second from memory, but the measured disk served under 75,000, so each of
the 18 stores needs memory for its 29 GB. Three stores are enough up to about 24 million flows.

**The next is the packet rate of the proxies' machines,** which rises 2.4 times when a zone is lost,
and 3.6 times on that zone's machines when it returns. Check it
against your provider's limit, with a further factor of 2 to spare, and give stores their own machines.

# 1742: Three alternating runs against 0.4.0

[1443](1443-cpu-time-of-this-release.md) had one complete run of the new code, on a contended host. These are b5513c7 and 5b13ac07 in turn, with `bench/peers/measure-release`, on a 32-vCPU AMD EPYC VM. Each cell has the three runs in order.
The VM's CPUs waited 10, 2 and 17 s for the host's in 0.4.0's runs, and 2, 1 and 10 s in the others, of about 365 s.

| | OpenSSL | 0.4.0 | 5b13ac07 |
|---|---|---|---|
| **The mix, in cores** | 3.0 | 2.02, 2.03, 2.02 | 1.12, 1.11, 1.17 |
| | 3.5 | 1.89, 1.87, 1.89 | 1.03, 1.02, 1.09 |
| With 250 µs of moderation | 3.5 | 1.81, 1.80, 1.71 | 0.92, 0.93, 0.96 |
| Its proxy | 3.0 | 1.37, 1.38, 1.38 | 0.89, 0.88, 0.93 |
| Its gateway | 3.0 | 0.46, 0.46, 0.46 | 0.19, 0.18, 0.19 |
| Its stores | 3.0 | 0.19, 0.19, 0.19 | 0.05, 0.05, 0.05 |
| **Kamailio at the same time:** idle connections | 3.0 | 1.70, 2.01, 1.87 | 1.88, 2.40, 2.07 |
| Busy ones | 3.0 | 1.10, 1.17, 1.19 | 1.19, 1.16, 1.18 |
| With 1 ms of moderation: idle | 3.0 | 1.48, 1.38, 1.54 | 1.45, 1.65, 1.66 |
| Busy | 3.0 | 0.96, 0.98, 0.91 | 0.96, 0.88, 1.03 |
| **The ratio:** idle | 3.0 | 1.18, 1.01, 1.08 | 0.60, 0.46, 0.56 |
| Busy | 3.0 | 1.84, 1.73, 1.70 | 0.94, 0.96, 0.99 |
| **A new flow in a storm, in µs** | 3.5 | 1,066, 1,073, 1,036 | 870, 919, 838 |
| | 3.0 | 1,365, 1,319, 1,342 | 1,106, 1,176, 1,080 |
| At 167 a second for each proxy | 3.5 | 2,091, 2,194, 2,088 | 1,452, 1,453, 1,367 |
| | 3.0 | 2,513, 2,349, 2,417 | 1,607, 1,679, 1,712 |
| **A message in a gateway, in µs:** saturated | 3.5 | 25.2, 23.6, 24.5 | 21.9, 21.0, 20.4 |
| Messages/s, of 40,000 offered | 3.5 | 35,500, 38,300, 36,600 | 40,100 in each |
| With the deployment's peers | 3.5 | 217, 220, 210 | 65, 64, 63 |
| **Takeover p99.9 in ms,** slower direction | 3.5 | 27.3, 5.8, 56.6 | 5.7, 6.4, 6.1 |
| **The mix's added delay, p99 in ms** | 3.0 | 5.2, 5.3, 4.8 | 6.2, 5.5, 6.5 |
| | 3.5 | 4.1, 3.5, 4.4 | 4.8, 5.1, 5.8 |
| With moderation | 3.5 | 3.2, 3.0, 2.7 | 4.0, 4.0, 4.3 |

## Three more runs

These are fb432fe1, which has later changes to overload control, on another VM of that kind. 0.4.0 alternated with them only for the first row. The host was contended at first: the VM's CPUs waited 140, 21 and 5 s, and 296, 16 and 4 s in 0.4.0's runs of 25 s.

| | OpenSSL 3.5 | 3.0 |
|---|---|---|
| Added delay on the loopback interface, p99 in ms | 4.4, 3.3, 3.3. 0.4.0: 32.3, 2.4, 1.6 | |
| The mix, in cores | 1.08, 1.08, 1.09 | 1.26, 1.26, 1.16 |
| With moderation | 0.98, 1.00, 1.04 | |
| Kamailio: idle; busy | | 1.75, 1.80, 1.80; 1.29, 1.23, 1.24 |
| With moderation | | 1.54, 1.59, 1.48; 1.10, 1.14, 1.05 |
| The ratio: idle; busy | | 0.72, 0.70, 0.65; 0.97, 1.02, 0.94 |
| A new flow in a storm, in µs | 870, 936, 909 | 1,151, 1,206, 1,228 |
| At 167 a second | 1,506, 1,420, 1,477 | 1,818, 1,545, 1,968 |
| A message in a gateway, in µs: saturated; with the deployment's peers | 22.2, 22.4, 22.8; 61, 69, 66 | |
| Takeover p99.9 in ms | 6.4, 6.1, 5.8 | |
| The mix's p99 in ms; the generator's lag | 16.6, 9.7, 5.4; 3.4, 2.5, 1.4 | 13.6, 14.1, 6.8; 4.0, 3.7, 1.7 |
| With moderation | 4.6, 4.6, 4.3; 0.8, 0.8, 0.6 | |

The mix took about 7% more than in the first series, and so did Kamailio with busy connections, so the machine probably explains it. Batching has a price: the delay's p99 is 1 to 1.7 ms above that of 0.4.0.

## How far the ratio can be trusted

- **Kamailio's idle figure is noisy:** 1.70 to 2.40 here, and 1.28 to 1.91 in 1443, whose ratio was 0.85. One run under 0.5 is therefore no pass. [Its method](1440-charging-softirq-time.md) has only 1.4 s of work in a run.
- **Only the rows with OpenSSL 3.0 compare like with like.** Debian's Kamailio refuses to start with 3.5, and a newer library would make its handshakes cheaper too.
- Kamailio ran on the other half of the CPUs during the first mixes, so the machine was not idle for the delay rows. They also contain the generator's lag, whose p99 was 0.6 to 1.7 ms, and the bridge's polling.

## What stands in the way

| Goal | Obstacle | Measurement |
|---|---|---|
| Half of Kamailio's time | 86,000 packets a second, from three routes and two copies, and batches of at most 0.8 ms | The kernel has 58% of the mix, and no symbol of ours 2% ([1740](1740-profile-of-the-mix.md)). No candidate gained over 2% ([1741](1741-small-gains.md)) |
| 0.6 ms in a storm | libssl's handshake | On a Xeon VM, it had 481 of 723 µs, the connection 93, three routes 87, and the stores 57 |
| 1.2 ms at 167 a second | About ten wake-ups a flow on an otherwise idle cluster, and the slower work after each | On that VM, in a run of 1,180 µs: TLS 580, the connection 167, the routes 271, and the stores 152 |
| 11 and 40 µs a message | A flat profile, and 5.5 packets a message in the deployment | [1460](1460-cost-of-a-message.md#what-stands-in-the-way-of-11-µs) |

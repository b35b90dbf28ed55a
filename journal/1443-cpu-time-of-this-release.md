# 1443: The CPU time of this release

**The goal of half of Kamailio's time is missed: 0.85 in the same run.** Against 0.4.0, with 8 workers a node, the production mix takes about half.

## Runs

b5513c7 and 04e11359 were to alternate three times on a 32-vCPU EPYC VM, with several measurements at once on separate CPUs. **The host was contended, and three of the six runs passed their time limit and printed nothing.** That leaves two of 0.4.0 and one of the new code,
whose CPUs waited 33, 23 and 10 s for the host's. In both, 0.4.0's phones did not connect in the time that the mix with OpenSSL 3.0 allowed, which is now longer.

| Cores for 500,000 phones (p99 in ms) | 0.4.0, first | New | 0.4.0, second | Alone on the machine, at earlier commits |
|---|---|---|---|---|
| sigedge | | 1.24 (17.7) | | 1.17 (3.6) at 2cda5228 |
| OpenSSL 3.5 | | | | 1.13 (3.6) |
| OpenSSL 3.5, 250 µs of moderation | 1.92 (8.3) | 1.00 (5.4) | 1.95 (9.7) | |
| Kamailio: idle; busy | 1.54; 1.17 | 1.45; 1.10 | 1.28; 1.03 | 1.91; 1.11 |
| With 1 ms of moderation | Timed out; 0.89 | 1.29; 0.96 | 1.32; 0.91 | 1.60; 0.97 |
| Listener or HAProxy: idle; busy | HAProxy 1.31; 1.28 | Listener 0.91; 0.99 | HAProxy 1.06; 1.28 | |
| **µs for a new flow** in a storm: 3.5; 3.0 | 1,392; 1,932 | 1,021; 1,501 | 1,357; 1,877 | |
| At 167/s a proxy | 1,885; 2,899 | 1,457; 2,031 | 2,192; 2,571 | |
| **Takeover p99.9** in ms: uplink, downlink | 116, 144 | 6.4, 6.7 | 89, 110 | 5.6, 6.1 at 07406313 |

0.4.0's takeover is overstated: with 3 s keepalives, a tenth of the phones repair ten times as fast. The takeover scenario's generator batches for 1 ms, and its fault-free p99 is 5.3 ms.

## Where the time goes

This is the run of 1.17 cores. Half of Kamailio's is 0.64 to 0.95 with idle connections, and about 0.55 with busy ones.

| Part | Cores | What stands in the way |
|---|---|---|
| Proxy: softirq | 0.30 | 58,000 datagrams/s arrive. Moderation, which the operator sets, removes 0.11 |
| Proxy: workers | 0.42 | Two thirds are in the kernel. A bare server on sockets costs 0.2 to 0.3 with its softirq, and [a bypass](1442-kernel-bypass.md) would save 0.04 to 0.11. No symbol of ours exceeds 0.015 |
| Proxy: handshakes | 0.20 | 0.16 with OpenSSL 3.5. The public-key floor is 0.05 |
| Gateway | 0.20 | 5.5 packets a message, and 4 ms of delay allow no larger batches |
| Stores | 0.05 | |

Kamailio handles 60,000 packets a second, and a proxy 86,000, because a phone has three routes and a message two copies. Only fewer keepalives would change that.

## Workers

`bench/data_path/throughput.py` carried 100,000 keepalives/s a worker with 1, 2 and 4 workers, and at 125,000 the proxy refused the last phones. With 8 that happened at 100,000, and 80,000 passed at 07406313. Why 8 carry less is not traced; the generator needed the other CPUs.

## Overload, in single runs on a busy Xeon VM

`large-messages` passed without reaching the workers' capacity for more than a second, and `forgery-fine-steps` passed with no cliff. `small/proxy-overload` met its goodput, but 1.7 s was its refusals' p99 at 1.2 times the capacity, where the median is 13 ms:
the slow ones are probably those that the kernel drops for phones which have not heard the level. `small/worker-outage` and its tenfold variant failed only P8. `small/successive-faults` had late second routes. `network-outage`, with its three variants, failed by admission checks that time out, and two of them also by late messages.

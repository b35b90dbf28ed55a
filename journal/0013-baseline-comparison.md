# The tuned data path against the baseline

`af040ee` (baseline) and `5b602fe` (tuned) ran alternately, three times each, on a 32-core AMD EPYC VM over loopback. Both were
driven by the tuned commit's generator, at 50 ms RTT. Each line of this is one step:

```sh
bench/cluster/measure_cluster.py OUTPUT production unbatched --sigedge SIGEDGE  # baseline: without unbatched
bench/cluster/measure_cluster.py OUTPUT workers-4 --sigedge SIGEDGE
bench/cluster/measure_cluster.py OUTPUT workers-8 --sigedge SIGEDGE
bench/cluster/measure_cluster.py OUTPUT gateway --sigedge SIGEDGE
```

| Case | Proxy workers | Phones | Keepalives/s | Messages/s, Zipf | Duration |
|---|---|---|---|---|---|
| production; unbatched has `worker.batch_interval_ms = 0` | 1 | 25,000 | 37,000 | 2,100 | 15 s |
| workers-4 | 4 | 80,000 | 400,000 | 50,000 | 10 s |
| workers-1 | 1 | 8,000 | 60,000 | 7,500 | 10 s |
| workers-8 | 8 | 64,000 | 480,000 | 60,000 | 10 s |

The flow tables are far smaller than a production proxy's 1 million entries, so cache misses are understated. Delays include the
generator's own, and in the `workers` cases its 0.2 ms batching. Those cases have two gateway workers.

## Proxy

One row per run, in order. All passed the checker and delivered every message. The host was contended during each build's second
round: the virtual CPUs waited 73 s (baseline) and 134 s (tuned) in total, against 7 to 15 s in the other rounds.

| Case | Build | Datagrams/s received | Proxy cores | us per datagram | Gateway cores | Added delay p50 / p99 / p99.9, ms | Spurious retransmissions |
|---|---|---|---|---|---|---|---|
| production | Baseline | 39,300 | 0.57 | 14.5 | 0.23 | 0.50 / 1.14 / 2.5 | 0 of 31,775 |
| production | Baseline | 39,300 | 0.53 | 13.5 | 0.22 | 0.47 / 1.07 / 2.3 | 0 of 31,325 |
| production | Baseline | 39,300 | 0.56 | 14.2 | 0.22 | 0.49 / 1.09 / 3.4 | 0 of 31,497 |
| production | Tuned | 39,300 | 0.44 | 11.3 | 0.19 | 0.86 / 1.54 / 3.3 | 0 of 31,679 |
| production | Tuned | 39,300 | 0.46 | 11.7 | 0.20 | 0.87 / 1.67 / 4.0 | 0 of 31,570 |
| production | Tuned | 39,300 | 0.42 | 10.6 | 0.18 | 0.82 / 1.49 / 2.4 | 0 of 31,557 |
| unbatched | Tuned | 39,300 | 0.47 | 12.1 | 0.23 | 0.58 / 1.22 / 3.2 | 0 of 31,426 |
| unbatched | Tuned | 39,300 | 0.47 | 12.0 | 0.23 | 0.58 / 1.18 / 3.3 | 0 of 31,628 |
| unbatched | Tuned | 39,300 | 0.44 | 11.1 | 0.20 | 0.54 / 1.09 / 2.5 | 0 of 31,251 |
| workers-4 | Baseline | 419,600 | 4.00 | 9.5 | 1.54 | 4.03 / 401.41 / 460.8 | 20,247 of 498,028 |
| workers-4 | Baseline | 435,300 | 3.99 | 9.2 | 1.52 | 3.89 / 162.82 / 178.2 | 4,045 of 499,786 |
| workers-4 | Baseline | 422,400 | 4.00 | 9.5 | 1.53 | 4.16 / 317.44 / 372.7 | 14,891 of 500,320 |
| workers-4 | Tuned | 453,800 | 3.64 | 8.0 | 1.32 | 1.69 / 3.92 / 23.4 | 0 of 500,290 |
| workers-4 | Tuned | 447,200 | 3.95 | 8.8 | 1.30 | 2.74 / 143.36 / 158.7 | 3,069 of 500,712 |
| workers-4 | Tuned | 454,100 | 3.67 | 8.1 | 1.32 | 1.72 / 4.29 / 7.4 | 0 of 500,306 |
| workers-1 | Baseline | 67,900 | 0.82 | 12.1 | 0.56 | 1.00 / 1.89 / 4.7 | 0 of 74,703 |
| workers-1 | Baseline | 68,000 | 0.80 | 11.7 | 0.56 | 0.89 / 1.82 / 4.4 | 0 of 74,625 |
| workers-1 | Baseline | 68,000 | 0.80 | 11.8 | 0.55 | 0.89 / 1.71 / 3.7 | 0 of 75,262 |
| workers-1 | Tuned | 68,300 | 0.62 | 9.2 | 0.48 | 1.31 / 2.50 / 5.5 | 0 of 75,045 |
| workers-1 | Tuned | 68,000 | 0.63 | 9.3 | 0.48 | 1.31 / 2.22 / 3.9 | 0 of 75,075 |
| workers-1 | Tuned | 68,000 | 0.61 | 8.9 | 0.47 | 1.28 / 2.27 / 7.7 | 0 of 75,087 |
| workers-8 | Baseline | 543,800 | 7.26 | 13.4 | 1.95 | 1.13 / 2.14 / 4.0 | 0 of 601,164 |
| workers-8 | Baseline | 543,700 | 7.27 | 13.4 | 1.95 | 1.14 / 2.26 / 5.4 | 0 of 599,394 |
| workers-8 | Baseline | 543,600 | 7.24 | 13.3 | 1.94 | 1.13 / 2.13 / 4.8 | 0 of 600,014 |
| workers-8 | Tuned | 543,600 | 5.49 | 10.1 | 1.63 | 1.59 / 2.54 / 8.6 | 0 of 600,305 |
| workers-8 | Tuned | 543,700 | 5.65 | 10.4 | 1.70 | 1.69 / 3.63 / 6.2 | 0 of 600,058 |
| workers-8 | Tuned | 543,600 | 5.55 | 10.2 | 1.67 | 1.62 / 2.58 / 4.5 | 0 of 599,765 |

- At a production proxy's rate, tuning saves 21% of the CPU (medians 0.56 and 0.44 cores), and raises p99 from 1.09 to 1.54 ms.
- **Wrong guess:** the proxy's batching is the smaller part of that. It saves 3 to 6% at this rate, and costs 0.3 to 0.5 ms at p99.
- Four workers carry the whole deployment's 450,000/s on 3.7 cores, where the baseline is saturated. There is little headroom: in
  the contended round the tuned build saturated too, with a p99 of 143 ms and 0.6% spurious retransmissions.
- Eight workers carry 8 times one worker's load for 8.9 times its CPU (baseline: 9.0). This is at a fixed rate, not at saturation.
- **Miss:** the tuned build's p99 is above 2 ms in every `workers` case, and above the baseline's wherever that is not saturated.

## Gateway: a miss

100,000 messages/s of 800 bytes per gateway worker, half in each direction, for 10 s. **All 12 runs were invalid**: the generator's
lag was 0.7 to 1.9 s at p99. The figures show a collapse, not a capacity.

| Workers | Build | Sent | Undelivered, thousands | Spurious retransmissions, millions | Gateway CPU seconds |
|---|---|---|---|---|---|
| 1 | Baseline | 1 million | 322, 258, 275 | 2.9, 3.4, 3.4 | 9.93, 9.95, 9.96 |
| 1 | Tuned | 1 million | 249, 585 (abandoned), 325 | 2.8, unknown, 3.2 | 9.97, 9.94, 9.94 |
| 2 | Baseline | 2 million | 211, 787 (abandoned), 155 | 6.3, unknown, 6.3 | 19.87, 19.86, 19.89 |
| 2 | Tuned | 2 million | 107, 69, 170 | 6.4, 4.9, 6.6 | 19.79, 19.80, 19.86 |

Every gateway worker was saturated for the whole run, and each message was retransmitted about three times. The likely order is
that the gateway's queueing delay passed the retransmission timeout, and the retransmissions then overloaded the generator; no
profile was taken to confirm it. The highest valid rate is in `workers-8`: 60,000 messages/s of the default sizes on two workers
took 1.67 cores (baseline: 1.95). That is 28 us per message, or 36,000 messages/s per core, against a goal of 100,000. Batches grow
with load, so the saturation rate may be higher. The `gateway-rates` group offers one worker 40,000 to 80,000; it has not been run.

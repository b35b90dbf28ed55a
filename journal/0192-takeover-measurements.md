# Measuring hitless takeover

All runs are on 32-core AMD EPYC virtual machines with OpenSSL 3.0, the g++ release build, default node settings, 30 s
keepalives and 20 to 300 ms RTT. The generator's 1 ms batches add up to 2 ms to every delay.

## One of three proxies is killed

1.5 million flows and 6,300 messages/s: `takeover/kill.toml`, cut to 25 s. Three alternating runs, each with about 4,900
samples each way. No message was lost.

| | aa7a684 | 4f77061 |
|---|---|---|
| Takeover p99.9, uplink, ms | 538, 539, 541 | 19, 26, 22 |
| Downlink | 254, 254, 320 | 16, 18, 16 |
| Slowest message, ms | 540, 539, 541 | 26, 30, 24 |
| Spurious retransmissions | 4.8% | 0 |
| Before the fault: proxies, cores | 1.90 to 2.08 | 2.09 to 2.22 |
| Gateway, cores | 0.30 to 0.33 | 0.44 to 0.46 |
| Proxies, MiB | 586 | 739 |

**The maximum meets its goal of 50 ms, and p99.9 misses 10 ms.** Before the fault no message took over 8 ms. The maximum rose to
11 ms with the first alerts, which a worker sent for 1,000 flows at a time, and to 25 ms once repairs loaded the survivors.
f0f9204 sends 32 at a time; this comparison has not been repeated on it.

## The access network

75,000 flows and the same 6,300 messages/s, one run each, with no message excluded and none lost.

| | p99.9, ms | Maximum, ms | Spurious retransmissions in 189,000 messages |
|---|---|---|---|
| 1% independent loss | 8.7 | 534 | 0 |
| 1% loss in bursts of 100 ms | 506 | 1,005 | 15 |
| 5% reordering | 43 | 137 | 7 |

Both copies cross the phone's link together, so redundancy does nothing against a burst.

## Nine proxies with 500,000 flows each: missed

One run at 18,900 messages/s, with the faults of four scenarios in sequence, because connecting took 428 s. It used 20 cores
before any fault, 9 of them in the proxies, which have one worker each; p99.9 was then already 10 to 20 ms. The generator's lag
stayed under 90 ms until 93 s, and then made the run **invalid**.

| Time | Fault | Takeover p99.9, up / down | Repair p50, p99 | Lost |
|---|---|---|---|---|
| 5 s | One proxy is paused for 7 s | 53 / 27 ms | 7.0, 8.5 s | 0 |
| 25 s | One is cut off for 7 s | 1.5 / 3.3 s | 7.0, 14 s | 0 |
| 50 s | One is killed, and returns after 10 s | 1.7 / 0.5 s | 8.2, 30 s | 0 |
| 85 s | All restart | 9.8 / 7.5 s | mostly unfinished | 30 to 44% of the messages from 91 to 125 s |
| 130 s | A zone is lost in a 10x burst | not measurable | | |

| Time, s | 2 | 10 | 20 | 40 | 80 | 88 | 110 |
|---|---|---|---|---|---|---|---|
| Datagrams/s at proxies, thousands | 354 | 481 | 537 | 603 | 690 | 974 | 874 |
| Resident flows, millions | 9.0 | 8.3 | 9.8 | 10.4 | 10.6 | 0.5 | 3.8 |

Only the first row is a clean measurement, because **the cluster never returned to its initial load.** The datagram rate kept
rising after the paused proxy had resumed, and stood at twice the normal one 20 s after the last proxy was back. The excess of
resident flows suggests the loop: saturated workers answer keepalives late or not at all, and phones retransmit them and open
third routes. No drop counter was sampled, so that is inferred. After the restart of all proxies, losses began within 2 s, before
the generator lagged, and 25 s later only 3.8 of 9 million flows were loaded.

So at this load per worker, on this machine, repair in 5 s, the bound for a returning proxy and the warm restart are all missed,
and the zone's loss in a burst is unmeasured. With 3,000 phones the same mechanisms meet their bounds: all proxies restart with
no loss and at most 1.1 s of delay.

## The fault suite

At 328d32c, 66 of 67 runs of `faults`, `membership` and `congested-links` passed, both keepalive variants included. A trunk cut for
60 s duplicated nothing, and delayed no message by over 29 ms.

**`short-nat-timeout` still fails:** one phone took 7.6 s to replace a route, for an unknown reason. Its earlier lost messages are
gone. Their records showed 11 to 13 transmissions that the NAT had all filtered. By timing and rate, the NAT had rebound while
the phone was sending only to the dead proxy, so nobody could tell it of its new address.

## Misbehaving phones

| Product | Other phones' p99 latency (usually 26 ms) |
|---|---|
| aa7a684 | 16.5 s, with 4 lost |
| Shares per identity (6ffca32) | 15.9 s: the queue is in the connections to the slow core |
| A fair queue to the core (261578a) | 2.2 s: socket buffers cannot be reordered |
| Separate connections for busy identities (328d32c) | 117 ms, in seconds in which the generator's one thread lagged by up to 104 ms |
| The same, with 8 generator threads | 40 ms; at most 20 ms of takeover delay |

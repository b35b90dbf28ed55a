# Standby keepalives or cold takeover

A standby keepalive keeps a second proxy's copy of the flow loaded, and the NAT open towards it. It doubles the keepalives.

## Method

`bench/cluster/measure_cluster.py OUTPUT standby`, at `5b602fe` on a 32-core AMD EPYC VM: three proxies with one worker each,
50 ms RTT, port-restricted NAT. Each cell has three runs in order. All 12 passed the checker, with no spurious retransmission.

**Cost:** 15,000 phones with a 0.3 s interval and 6,300 messages/s give each proxy a production proxy's rate, for 15 s.

| | Standby | Cold |
|---|---|---|
| Datagrams received, thousands | 1766, 1765, 1767 | 935, 934, 936 |
| CPU seconds of all proxies | 18.08, 18.46, 18.42 | 12.07, 12.72, 12.52 |
| Cores per proxy, median | 0.41 | 0.28 |
| Resident memory of all proxies, MB | 94.2, 95.9, 95.8 | 91.3, 91.6, 89.9 |
| Added delay p99, ms | 2.22, 2.21, 2.21 | 1.95, 1.98, 2.04 |

The memory difference is 190 to 390 bytes per phone. That is coarse at this size, but agrees with the 275 bytes per resident flow
in 0012. The generator's 0.2 ms batching is included in the delays.

**Delay:** 10,000 phones with an 8 s interval, 300 uplink and 1,000 downlink messages/s, uniform; one proxy is paused for 11 s.

| Takeover, ms | Standby | Cold |
|---|---|---|
| Uplink samples | 469, 458, 469 | 439, 442, 488 |
| Uplink p50 | 158, 158, 158 | 158, 158, 158 |
| Uplink p99 | 168, 165, 165 | 163, 166, 164 |
| Uplink maximum | 175, 173, 169 | 172, 172, 167 |
| Downlink samples | 1288, 1306, 1354 | 1283, 1279, 1329 |
| Downlink p50 | 158, 158, 158 | 3375, 3015, 3195 |
| Downlink p99 | 252, 252, 252 | 9044, 9044, 9044 |
| Downlink maximum | 252, 254, 253 | 9881, 9444, 9876 |
| Undelivered, of about 20,600 | 0, 0, 0 | 3, 3, 3 |

The records were in the page cache. The cold runs pass because P2 exempts downlink messages to phones without a standby.

## Decision: standby is the default

It costs 0.13 cores per proxy and about 300 bytes per phone, and gains nothing on the uplink. On the downlink, a phone without it
is unreachable until it next sends and finds its proxy silent.

**Wrong guess:** an 8 s interval was chosen so that every cold message would arrive within the 10 s send timeout. Three per run did
not, and the slowest took almost 2 s longer than the interval. With the production interval of 30 s, more than half of the messages
sent to idle phones just after a failure would time out (calculated, not measured).

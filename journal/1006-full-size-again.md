# 1006: Twelve million phones after the work on speed

**Question for 87 machines.** [The last run](1005-full-size.md) lost 20,280 messages after a zone's loss, and connected in 403 s. Do its two fixes, 19 instead of 27 packets for a new flow, and fewer wake-ups remove that?
Three eighths of the size cannot tell: it already lost nothing, and its links have fewer peers.

**Yes, for the loss.** The run is valid, lost **0 of 12,497,564** messages, and no phone handshook again. The phones' packet rate peaked at 1.01 times. Connecting took 212 s.
**It misses the takeover's goal at the zone's loss.**

## Where the time goes

`deployment-on-machines.toml` for 250 s, at d55b49df with OpenSSL 3.5.9, one run. The hosts were quieter than last time: a proxy had 0.4 CPUs stolen on average instead of 2.2. So the run cannot say how much the fixes gained by themselves.

| Phase | Time, or added delay | Limit | A proxy's 8 CPUs: computing; kernel; stolen; idle | Why the last were last |
|---|---|---|---|---|
| Connecting | 212 s; half of the phones by 73 s, 90% by 157 s. Half of the generators ended by 208 s, and all by 213 s | About 125 s for 20 packets a flow in what keepalives leave of the links | 2.3; 2.3; 0.4; 2.9 | A refused phone tried the next configured address, so saturation moved from proxy to proxy. 2.2 million were refused, and waited out their retry times |
| Without a fault | Median 19 ms; p99 77 ms; p99.9 138 ms | 5 ms | 0.8; 2.3; 0.4; 4.3 | Batches on trunks, and machines with 2 CPUs stolen |
| A proxy crashes | Takeover: median 23 ms, p99.9 133 ms uplink and 128 downlink | 207 ms, the goal | 0.8; 2.2; 0.5; 4.3 | No different from other messages |
| A gateway crashes | p99.9 of 491 ms in that second | | 0.8; 2.3; 0.7; 4.0 | The messages that it held wait for a timeout |
| A zone is lost | Takeover: median 24 ms, p99.9 **872 ms** uplink and **297** downlink | 207 ms | 0.7; 1.7; 0.6; 4.9, with the dead ones | See below |
| It returns | After 60 s, 98.95% of the phones had three routes | 2 intervals | 1.0; 2.3; 0.7; 3.9 | Third routes are admitted in 5 of 8 rounds |

In the steady state, the processes took 23.8 cores in the proxies, 4.6 in the gateways and 2.0 in the stores; 0.4.0 took 28, 8 and 4. About 1.5 CPUs of each proxy's kernel time belong to its link's tunnel.

## What stands in the way of the takeover's goal

After the gateway's crash and the zone's loss, five gateways were left. One had 2.4 of its 4 CPUs stolen and was avoided, and a second was avoided from 124 to 134 s. The other three then got 13,000 to 15,000 diverted fragments a second.
A diverted copy needs its twin, which in a takeover has gone to the dead zone. So it is returned, and goes to the slow gateway after all: about 3,000 a second. One proxy also queued for 1.5 s, and its evictions gave another a queue of 2.2 s.

A fault-free message takes the faster of two proxies and a good gateway. A takeover has one proxy, and sometimes only the slow gateway. No timeout can repair that within 207 ms, because the round trip alone is up to 300 ms.
A third copy would, for half as many message packets again, on links that a zone's loss already fills to 85%. It was not built.

**23 messages reached the core twice** without a gateway's failure, each as a retransmission after a timeout. The first was at 132 s, behind those queues.

## Two routes or three

| On one machine | Three routes ([1005](1005-full-size.md)) | Two, at 867c41f6 |
|---|---|---|
| `two-proxies-together`: lost; peak packet rate | 0; 1.17 | 571; 1.42 |
| `two-slow-links`: lost; peak packet rate; late second routes | 0; 1.13; 0 | 4; 1.48; 26,835 |

The third route costs [7% more CPU time](1003-cost-of-three-routes.md).

## The second run

**Question.** Does a phone's own order of addresses remove the cold start's tail, and does a second set of machines also lose nothing?

**Yes to both.** At 6b2e34aa, the run is valid, lost **0 of 12,503,925** messages, and no phone handshook again. No message reached the core twice without a gateway's failure. Five second routes were late.

| Phase | Time, or added delay | Why the last were last |
|---|---|---|
| Connecting | 148 s; half of the phones by 65 s, 90% by 126 s. A proxy's CPUs: 3.0 computing, 2.4 kernel, 0.7 stolen, 1.8 idle | The links: keepalives leave less and less of them. 1.8 million handshakes were refused, and 737,000 failed |
| Without a fault | Median 16 ms; p99 44 ms; p99.9 77 ms | |
| A proxy crashes | Takeover p99.9 of 87 ms uplink and **533** downlink | About 7 of 5,448 messages waited for the gateway's timeout of 500 ms |
| A zone is lost | **545 ms** uplink and 67 downlink | The slow seconds are those in which one proxy had 2.3 to 3.7 CPUs stolen, and queued for 0.1 to 0.9 s |

The processes took 21.3 cores in the proxies, 3.5 in the gateways, which is 70 µs a message, and 2.2 in the stores.

# 1602: Twelve million phones on the final code

**Question for 87 machines.** Do the changes for full links, which refuse earlier and bound a trunk's bytes in flight, leave the main job without loss?

**Yes.** At c9896a89, the valid run lost **0 of 12,500,053** messages, no phone handshook again, and the phones' packet rate peaked at 1.02 times. **It misses the goals for the takeover and for connecting.**

## Where the time goes

`deployment-on-machines.toml` for 250 s, with OpenSSL 3.5 and default node settings. The hosts were busy: a proxy had 0.8 to 1.4 CPUs stolen on average, and up to 5. [1005](1005-full-size.md) has the first table, and [1006](1006-full-size-again.md) two on quieter hosts.

| Phase | Time, or added delay | Limit | A proxy's 8 CPUs: computing; kernel; stolen; idle | Why the last were last |
|---|---|---|---|---|
| Connecting | **167 s;** half of the phones by 63 s, 90% by 129 s. Half of the generators ended by 164 s, 90% by 166 s, and all by 168 s | About 125 s, by the links | 2.7; 2.4; 0.8; 2.1 | Keepalives leave less and less of the links, which carried 108,000 packets/s on average. 2.1 million handshakes were refused, and 1.2 million failed |
| Without a fault | Median 23 ms; p99 116 ms; p99.9 326 ms | 5 ms | 0.8; 2.1; 1.4; 3.5 | Proxies and gateways with half of their CPUs stolen |
| A proxy crashes | Takeover: median 31 and 20 ms; p99.9 **1,696 ms** uplink and **602** downlink | 488 ms, the goal | 0.8; 2.1; 1.1; 3.9 | The one remaining copy has no faster twin. About 9 of 9,005 messages make this figure |
| A gateway crashes | p99 of 0.4 to 0.9 s in the worst seconds | | 0.8; 2.1; 1.3; 3.6 | The messages that it held wait for a timeout |
| A zone is lost | Takeover: median 27 and 20 ms; p99.9 **1,081** and **553 ms** | 488 ms | 0.6; 1.7; 0.8; 4.9, with the dead ones | As for the crash, and 15,000 fragments a second were diverted around slow gateways |
| It returns | After 60 s, 95% of the phones had three routes | 2 intervals | 0.9; 2.2; 1.1; 3.7 | Third routes are admitted in 5 of 8 rounds, and slow proxies admit fewer |

The processes took 24.8 cores in the proxies, 4.5 in the gateways and 2.4 in the stores.

**The checker also failed it** for 559 late second routes, 4 uplink messages that reached the core twice without a gateway's failure, and 4 phones over P8's limit. The first of each kind followed a lost NAT mapping, a queue of 1 s, and the cold start. They were not traced further.

## An invalid run came first

On the same machines, for 370 s, one generator dropped 828,000 packets after the zone's return, while 4 to 6 of its 8 CPUs were stolen. It was also the core of one of the five remaining gateways.
That run lost 81,083 of 18.5 million messages, mostly uplink between 190 and 230 s, and delivered some after 40 s. No phone handshook again, and the packet rate peaked at 1.01 times.
The generators themselves lost or delayed the notices of 53,713 delivered requests, so the checker cannot attribute those losses. That machine was replaced for the run above.

The budget then did not allow [the third run of load steps](1600-load-until-something-gives.md#the-third-run), or a valid one of [three regions](1601-three-full-regions.md).

## The scenarios of routes, on one machine

Single runs of builds from the two hours around that commit, each on three CPUs. None lost a message or caused a handshake.

| `scenarios/routes` | Peak packet rate | Three routes at the end | Failed for |
|---|---|---|---|
| `limited-links` | 1.06 | 100.00% | |
| `two-slow-links` | 1.04 | 99.99% | Nothing. An earlier run on two CPUs had one late second route |
| With 1% loss | 1.05 | 99.94% | 10 late second routes, and one duplicate |
| With symmetric NATs | 1.13 | 99.97% | 2 late second routes |
| With other faults | 1.05 | **87.7%** | One zone lacks the capacity for all routes |
| `two-proxies-together`; `-1500-ms` | 1.07; 1.07 | 100% | A p99.9 of 389 and 383 ms instead of 100, where both of a message's routes failed |
| With 1% loss and symmetric NATs | 1.18 | **99.48%** | 144 of 25,000 second routes were late |

The last run's missing routes are moves to the two proxies that returned. A move closes the old route first, and a third route is not retried within its round, so each lost datagram leaves a phone with two for a round or more.

## Nine proxies on one idle machine

`takeover/nine-proxies-faults` ran whole for the first time, at 81c1b44a with OpenSSL 3.5, once. The takeover's p99.9 was 9.3 ms at the crash, and **10.2 ms** at the zone's loss, against 9.1 without a fault. Nobody handshook again.

**Its last fault loses messages.** Two proxies crash 40 s after the zone has returned, when many phones still lack their third route. Up to 9% had no route, 1.5% still had none 38 s later, and 8,478 of 5.9 million messages were undelivered.
P2 excuses all but 15 of those, because the phones had no open route. But 106,000 second routes and 464,000 third routes were late too, and 99.6% of the phones had three at the end.
The cold start had saturated these proxies of one worker, so they probably admitted routes by that estimate. That was not traced.

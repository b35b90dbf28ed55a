# 1703: Slow and overloaded gateways, beside their goals

These are runs of c94b7636 on an idle 32-vCPU AMD EPYC VM, three of each. Eight scenarios ran at once on four CPUs each, and a full-size one ran alone, once.
That VM had no nftables, so rows marked † are from a busy Xeon VM. There, a worker's measured capacity varied by a third between runs, and on the EPYC by almost as much.

## One slow node

| Case | Goal | Measured | Met |
|---|---|---|---|
| A gateway has 10, 5 and 2% of a core | No call fails, none rings 1 s late | 0 of 33,791; 121 to 174 ms at most | Yes |
| Its link drops more and more packets † | Nothing lost, p99 under 50 ms | Nothing lost, p99 of 9 ms, but 30 duplicates. Two runs of earlier builds had none | Mostly |
| Its link falls at once to a fifteenth of its packets † | The same | p99 of 0.2 to 1.3 s, and 39 to 64 duplicates. One run of three refused 1,328 of 400,000 | **No** |
| It pauses every 3 s | The same | Nothing lost or duplicated; 7 to 8 ms | Yes |
| It stops silently | None waits 1 s, and none from 300 ms later | 818 to 851 ms; after a proxy's and a gateway's crash, 906 to 965 ms. Later messages' p99 is under 50 ms | Yes |
| A core node runs 10% of the time | No call fails after 1 s | 0 of 22,302; 426 to 683 ms at most | Yes |
| All phones register again | No call fails or rings 1 s late | 0 of 3,481; 323 ms | Yes |
| A PBX sends 4,000 messages/s | Served, or refused at once | p99 of 4.6 ms | Yes |

The sudden loss is not new: two builds from before [1706](1706-reno-behind-a-queue.md) had 39 to 370 duplicates and similar delays, but refused nothing in six runs.
What that gateway already has waits for TCP, while the phones' retransmissions reach another. The refusals were not traced.

## Overload

| Case | Goal | Measured | Met |
|---|---|---|---|
| 1.2, 2, 3 and 10 times the capacity | 85% of the best goodput, in proportion | At least 90, 87 and 89%; 50 to 57% uplink | Yes |
| A refusal there | The round trip and 200 ms | 306 ms at p99, with round trips of up to 300 | Yes |
| Twice the capacity, small and at full size | 90% of it, and normal 2 s later | All four pass. Two of three runs of an earlier build had 85 and 86% | Yes |
| An outage of 45 s at 85% load † | Nothing lost 15 s later | Passes, small. Not run at full size | Yes |
| A tenfold surge at 85% load, small | 85%; prompt refusals; nothing lost later | 22 to 81% in the first second; refusals take up to 2.3 s. Two runs of three refused again over 15 s later | **No** |
| The same at full size | The same | 19 and 34% in its two seconds; refusals take up to 10 s; 16,114 lost over 15 s later | **No** |
| A burst of 3 s of work | Nothing lost | 89 to 873 of about 10,000 refused | **No** |
| 2.7 times the capacity in calls | 90% of it, from 10 s on | One run passed. One had 85% until its time limit, and one could not be calibrated | **No** |
| Full links, with the queue in the core's sockets | 85%; p99 under 1 s | 3,208 to 3,239 messages/s; 360 ms | Yes |
| Full links with a queue of 8 s, at up to 5 times | 85% | 79 to 82%, of which 67% is uplink; p99 of 2.4 to 2.6 s | **No** |
| Calls on a link with a fifth of the needed packets † | Only new calls fail | 242 of 2,457 earlier calls failed | **No** |

## What stands in the way

- **A surge's onset.** Reading and refusing a request costs over a quarter of serving it, so ten times the load is more than the worker can read until the core has been told. Later refusals came while the worker forwarded less than 85% of its calibrated rate.
- **The burst** cannot be told from a flood until it has ended ([1705](1705-quota-and-bursts.md)).
- **Calls** that were admitted before the overload need 10 s of the remaining capacity ([1701](1701-what-a-call-costs.md)), and nothing paces them for a link ([1704](1704-the-cores-send-queue.md)).
- **The long queue** met its goal in nine runs, at 86 to 89%, until trunks stayed on Reno for the sake of the proxies' links ([1706](1706-reno-behind-a-queue.md)).

## CPU time

In three alternating runs of 5b13ac07, a message took 63 to 65 µs in the deployment against a goal of 40, and 20 to 22 µs saturated against 11. 0.4.0 took 210 to 220, and 24 to 25.
The saturated profile is still flat: parsing has 7%, copies 5%, SHA-256 4%, and the kernel 8%. Link-time optimization gained nothing: 12.9 to 14.6 µs with offload, against 12.4 to 15.2.

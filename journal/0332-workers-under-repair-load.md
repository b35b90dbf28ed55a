# Workers under the load of a repair

## Roofline

Written before the runs. A batched receive and reply cost 4 to 7 us in the kernel, and about 1 us of our own (0174), so take 6 us for an
exchange, 4 us for a send alone and 2 us for a receive alone.

| Work | Steps | Worker time |
|---|---|---|
| Keepalive | One exchange | 6 us, or 170,000 a second |
| New route | Alert; two exchanges; a store read, two key derivations and table inserts, about 6 us; confirmation | 24 us |
| Resync with a restarted proxy | Prompt; three exchanges; a store read | 28 us |

| Case | Work | Floor |
|---|---|---|
| One of nine proxies crashes | 200,000 new routes at each of its zone's two others, which have 0.75 cores spare | 4.8 s at 18 us, plus 1 s for detection and round trips. One worker cannot quite meet 5 s; two can |
| `mobile-takeover.toml` | 500,000 at each survivor, with 0.65 cores spare | 18 s |
| `overloaded-takeover.toml` | 800,000 at each, with 0.45 cores spare | 43 s, which is more than a keepalive interval, so the workers saturate without any alert |

A message waits for at most one iteration of the worker's loop, which has 256 control datagrams and 128 records: 2.3 ms.

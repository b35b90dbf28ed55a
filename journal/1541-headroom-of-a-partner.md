# The headroom of a partner

**Question.** How much spare capacity must a cell have, so that a lost cell of its size moves in within one interval plus 5 s, and its own phones notice nothing?

**Three times its own load keeps every promise.** Two times, which is what both cells' phones need afterwards, does not.

## Method

A region is killed, and its partner's three proxies are limited. The interval is 5 s, so the bound is 10 s, and messages are about as frequent for each interval as in the full deployment. All are single runs,
before the [partner's ramp](1402-a-partner-without-headroom.md). The delays are of all unaffected phones' messages in the whole run, so they understate those of the partner's phones during the arrival.

**Links,** with one queue of 200 ms for both directions. A proxy's own 2,000 phones take 800 packets/s. Without a limit, it carries 3,230 at the peak, and 1,600 afterwards.

| Limit | The last guest | Unaffected phones: p99; lost routes; lost messages | All lost messages, of 8,100 |
|---|---|---|---|
| 4 times | 8.0 s | 7 ms; 0; 0 | 0 |
| 3.5 | 8.2 s | 37 ms; 0; 0 | 0 |
| 3 | 8.7 s | 160 ms; 0; 0 | 0 |
| 2.5 | 26 s | 393 ms; 0; 0 | 4 |
| 2 | 93% by the end | 1,163 ms; 0; 0 | 132 |
| 1.5 | 65% | 3,965 ms; 1,070; 3 | 570 |

**CPU time,** with 20,000 phones in a cell. A proxy uses 6.5% of a core for its own, 25% at the peak, and 11% afterwards. The limit itself adds a few milliseconds.

| Limit | The last guest | Unaffected phones | All lost messages, of 55,000 |
|---|---|---|---|
| 4 times | 7.3 s | 9 ms; 0; 0 | 0 |
| 3 | 7.4 s | 44 ms; 0; 0 | 0 |
| 2 | 15.4 s | 22 ms; 0; 0 | 762, of guests |

## Why the two differ

A proxy that is short of CPU time makes guests wait, and serves its own phones as before. A link has no such order, and a refused probe has already crossed it.
I had expected two times to suffice, with guests a little late. But a guest costs up to three times its steady packets while it arrives, for probes, challenges, record reads and two routes at once.

With the ramp, links of three times gave 8.5 s and 121 ms, and links of two times 49 s and 655 ms, with 3 lost routes and 238 lost messages.
CPU time of three times then missed the bound: the ramp refuses for 5 s, a whole interval here, so a quarter of the 20,000 guests were late, and the last took 12.3 s.

# Late repair on overloaded survivors

**Open.** Found by `takeover/overloaded-takeover.toml` and `successive-faults.toml` ([0421](0421-takeover-runs.md)). The question was whether the pacing of 0420 leaves capacity unused.

We ran `congestion/small/overloaded-takeover.toml` once with each of four CPU limits, on six cores of a busy 32-core machine. Two survivors must open 39,758 routes within 35 s.

| Limit per proxy | Last repair | Both survivors' CPU time per second of the repair | Their product | Repeated first contacts, of all datagrams read |
|---|---|---|---|---|
| 20% | 11.2 s | 0.40 s | 4.5 s | 13% |
| 14% | 15.7 s | 0.28 s | 4.4 s | 6% |
| 10% | 24.7 s | 0.20 s | 4.9 s | 9% |
| 5% | 26,121 not within 55 s | 0.10 s | | 1% |

No message was lost. The survivors are at their limit for the whole repair, and its CPU time is the same at each of the first three limits. So the pacing neither idles nor wastes much, and a better one could gain
about a tenth. At 5%, they read 2,500 to 3,300 datagrams a second, where the phones send 4,300 without any fault. No schedule repairs then, since P2 puts working routes and messages first.

At full size, a worker opens about 20,000 routes a second beside 500,000 phones, and at most 42,000 (0420). A crashed proxy's neighbour gets 200,000, which is 10 s instead of 5. Meeting the bound on one worker needs a route that
costs half as much, such as by the two protocol changes that 0420 names. The promise stays, and the scenarios remain expected failures in `test_known_misses.py`. We did not rerun them at full size.

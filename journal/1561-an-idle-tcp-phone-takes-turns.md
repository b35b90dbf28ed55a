# An idle phone on TCP tries its routes in turn

`test_idle_tcp_phone_is_reachable_after_both_proxies_crash[True]` failed in one run of six, and was marked as an expected failure without a cause.

The [search](1260-repair-and-search.md) holds an idle flow's rounds, and makes two attempts in each. Its table of steps is made for a flow on UDP that has just lost its path. On TCP with two routes, a
pass tried the first route twice and the second once, with two tries of UDP and a discovery between them, and the next pass exchanged the routes. A proxy could thus wait for seven attempts. Only a
discovery that happened to select it, or the admission check after 60 s, came sooner. Nothing in the test was slow: a sweep over the time of the restart in `client_test` gave the same delay.

After the first round, the routes now take turns, and one other step follows each cycle.

| Until a restarted proxy reaches the phone, in s: mean, maximum | Before | Now | On UDP |
|---|---|---|---|
| 5 s interval, two routes (the test allows 10) | 4.4, 11.4 | 3.5, 7.7 | 3.1, 7.7 |
| 5 s, three routes | 6.7, 20.0 | 4.7, 10.2 | 4.2, 12.3 |
| 30 s, two routes | 13.8, 39.3 | 14.8, 41.2 | 11.6, 32.6 |
| 30 s, three routes | 24.2, 76.0 | 20.1, 58.3 | 13.9, 47.8 |

With 30 s, admission checks had already filled the gaps of two routes. One interval is out of reach for three: they, one try of UDP and the check need five packets a round, and P8 allows 3.5.

# Idle phones on TCP were unreachable after their proxies had restarted

**Found by** a tester (a model). 5 s after a restart of all proxies, 18 of 30 calls got 430; with two of three, 10.

**Cause.** A proxy cannot prompt over a closed connection. The client repeated a connection attempt that timed out, but not one that was refused.
Its search took the silence for congestion, and ran out of budget before the third route.

**Fix.** While no route answers, a refused attempt is repeated after 2 s, for half a keepalive interval. If a connection closed before the silence began, the
search starts with the third route, at the priority of a repair. In the tester's three variants, all 30 calls now arrive.

**Cost.** Up to eight more refused connections per phone and proxy, at the default interval.

**Test.** `test_idle_tcp_phone_is_reachable_after_both_proxies_crash`; both cases fail on 0.3.0.

**Open.** After a longer outage, a phone reconnects with its next keepalive: `test_idle_tcp_phones_reconnect_within_5_s_of_a_late_restart`.

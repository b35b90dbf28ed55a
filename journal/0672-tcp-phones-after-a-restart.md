# Idle phones on TCP were unreachable after their proxies had restarted

**Found by** a tester (a model). 5 s after a restart of all proxies, 18 of 30 calls got 430; with two of three, 10.

**Cause.** A proxy cannot prompt over a closed connection. The client repeated a connection attempt that timed out, but not one that was refused.
Its search took the silence for congestion, and ran out of budget before the third route.

**Fix.** While no route answers, a refused attempt is repeated after 2 s, for half a keepalive interval. If a connection closed before the silence began, the
search starts with the third route, at the priority of a repair. In the tester's three variants, all 30 calls now arrive.

**Cost.** Up to eight more refused connections per phone and proxy, at the default interval.

**Test.** `test_idle_tcp_phone_is_reachable_after_both_proxies_crash`; both cases fail on 0.3.0.

## After a longer outage

A phone then still waited for its next keepalive. It now repeats a refused attempt for as long as a restarted proxy would prompt a phone on UDP: 100 s by default, or up to 50 connections per proxy.

`test_idle_tcp_phones_reconnect_within_5_s_of_a_late_restart` still failed in 2 of 7 runs. We guessed that the proxy had answered UNAVAILABLE before its trunks were open, and
made phones retry that after a new epoch. That stays, but 1 of 12 runs failed again. With 60 phones, the proxy's counters showed no datagram at all of the 5 late phones in 6 runs:
it accepted connections before its worker had started, and discarded their data. It now closes them, and the phone tries again.

# Exemptions from P2, phone by phone

**Problem.** The checker derived P2's conditions from the faults alone. Once three proxies in three zones had failed, some
phone might have lost its whole route list, so every message of every phone was exempt. With 3 of 9 proxies killed and the
other six stopped without the scenario's knowledge, aa7a684 reported 346 of 346 messages undelivered, all exempt, and
PASSED. The same run now fails with 282 violations, and exempts 48 messages of at most 7 of its 90 phones.

## What decides that a phone is exempt

| Option | Result |
|---|---|
| Compute its routes from the placement function | Not built. A phone's list lags the membership, and that lag is what P2 is about |
| Observe its datagrams | Not built. Route lists and CLOSE are encrypted, and decrypting every keepalive again would slow the generator |
| Believe the client | A client that never opens a standby would be exempt from everything |
| **Read the client's route table, and require injected faults that explain it** | Chosen |

A phone is exempt only if it lost its last open route while an earlier fault's repair was not yet due, or with the standby
off. An overdue repair is a violation by itself, and excuses nothing after it. The exemption ends when one of those proxies is
back with its address hints.

**A failure is applied lazily.** A pass over a thread's 200,000 phones would take milliseconds at the instant at which a 10 ms
tail is being measured. Failures go into a log, and each phone applies it when it is next used, which is exact because its
routes cannot have changed before. With 1.5 million phones, the generator's lag in the 5 s after a kill was 1.9 ms at p99.9,
against 2.0 ms for the whole run.

**Left generous.** The end of a pause counts as reopening a route, although the phone may need a resync, because the proxy
still has its address. A repair has no deadline once the access network has lost one of the phone's datagrams.

**A mistake.** A message remembered only the last gateway to which the core wrote it. When gateways began to close the core's
connections after a pause, the core resent through the other one, and 172 messages that had waited in the paused gateway were
reported as violations. It now remembers the first too.

## Default keepalives

`scenarios/run` runs each scenario that shortens the interval a second time with the defaults. The product of aa7a684, under
this checker, one run each:

| Scenario | Result |
|---|---|
| `proxy-restarts` | Passes with 5 s; with 30 s, 3 messages lost and 11 late |
| `zone-restarts`, `cluster-restart` | Pass with 5 s; with 30 s, 5 and 15 messages violate P2 |
| `successive-crashes`, `successive-restarts`, `all-proxies-restart` | 160 of 4,301, 1,605 of 5,423 and 2,867 of 5,479 lost |
| `crash-without-etcd`, `restart-without-etcd` | 753 of 26,096 and 4,107 of 8,733 lost |
| `gateway-and-two-proxies` | 5.28 s |
| `access-outage` | 36 of 100 phones handshake again |
| `proxy-kill` and most others with one crash | Repair takes up to 30 s |

**Every fault scenario bounds its undelivered messages.** The bounds are estimates from each scenario's rates, made before any
run. One was wrong. We gave `short-nat-timeout` 1,000, expecting adaptive keepalives to lower aa7a684's 1,143, and measured
1,412 and 1,431. Its losses do not come from expiry: a message is retransmitted for 10 s, which outlasts the gap between a
20 s timeout and the next keepalive. They come from its 20 rebindings a second, for which arithmetic gives 1,540 now that
rounds are 98% of the interval apart instead of 90% on average. So that bound is 1,600, and `nat-adaptation` tests adaptation
with no loss allowed.

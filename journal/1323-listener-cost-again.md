# Where a listener's time goes, with shared trunks

This follows [1162](1162-listener-cost.md). The command is in [performance.md](../docs/performance.md#the-listener).

## The production mix: 1.25 times Kamailio, not 1.5

| Cores for 500,000 phones, on a busy machine | Keepalives alone | Messages alone | Both |
|---|---|---|---|
| Listener | 0.185 | 0.130 | 0.289 |
| Its gateway | 0.005 | 0.140 | 0.137 |
| Kamailio | 0.347 | 0.122 | 0.415 |

A keepalive costs half of Kamailio's, and 82% of that is the kernel: a read, a write, and on loopback the client's receive path. A message costs twice as much, because it passes two processes that keep state.

**The obstacle.** On an idle machine, the edge takes 0.62 to 0.75 cores, of which the kernel takes 0.39 to 0.45. The goal allows 0.52 to 0.62, so the user-mode time of both processes would have to fall
from 0.23 to 0.30 cores to 0.13 to 0.17. It is flat: all parsing of SIP is 7% of the listener's time for messages.

| Change | Result |
|---|---|
| A batch interval of 2 ms instead of 1 | Messages alone: 0.21 cores, against 0.27 and 0.35 in two noisy runs. Keepalives: no gain. The p99 rises from 2.9 to 4.4 ms. Kept |
| 3 ms | No further gain, and a p99 of 6 ms |
| That, a handshake step without a timer, and the shared trunks, timed alternately on an idle machine | 761,000 to 825,000 phones per core, against 663,000 to 779,000. Relative to Kamailio: 1.23 to 1.27, against 1.08 to 1.27. The gain is within the spread |
| Edge-triggered epoll | Not built. Polling is 9% of a keepalive, and it would save half |
| Keeping the AES key schedule | Not built. It is 3.5% of a keepalive, and would add 2 kB to a connection |
| io_uring | Not built. It would replace the polling and the system calls' entry, about 12% of a keepalive, and containers often forbid it |

The last three together would give about 1.4. The rest would have to come from removing the second hop.

## Reconnections: over twice Kamailio's in a storm

At 250 a second, each reconnection pays for about four wake-ups of the listener and three of the gateway, with cold caches. The goal is about a storm, so the comparison now also offers more than any edge takes.

| Milliseconds with a ticket, three runs | At 250/s | In a storm |
|---|---|---|
| Listener and gateway | 1.05, 1.51, 1.24 | 0.57, 0.88, 0.75 |
| Kamailio | 1.81, 2.04, 1.77 | 2.09, 2.08, 1.93 |
| HAProxy | 1.45, 1.58, 1.48 | 0.97, 1.21, 0.95 |

The measure changed, and the listener hardly did: at 250/s, the ratio is 1.35 to 1.7. Kamailio gains nothing from a storm, because its share of kernel time doubles to 47%; the cause was not traced.
With its usual share, it would take about 1.45 ms, and the ratio would be 1.7 to 2.6.

libssl's handshake is 55% of the listener's time, and the key exchange is under a third of that. A resumption without libssl would remove most of the rest. It was not built, because it would be a second TLS server on the Internet.

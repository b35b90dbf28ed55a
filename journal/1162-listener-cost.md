# Where a listener's time goes

**Goals.** 1.5 times Kamailio's phones per core, and twice its reconnections. Both are missed. The command is in [performance.md](../docs/performance.md#the-listener).

| Run | Thousand phones per core at 500,000: listener, Kamailio, HAProxy | At 700,000 | Milliseconds per resumed reconnection | Per full one |
|---|---|---|---|---|
| 1 | 1,044, 878, 732 | 1,146, 864, 865 | 0.93, 1.86, 1.45 | 1.57, 2.91, 2.10 |
| 2 | 1,207, 1,070, 816 | 1,342, 971, 837 | 0.85, 1.41, 1.20 | 1.36, 2.24, 1.95 |
| 3 | 977, 785, 798 | 1,100, 845, 843 | 1.14, 1.94, 1.48 | 1.95, 2.85, 2.16 |
| A trial with 8,000 connections and 167 reconnections a second | 1,142, 869 | | 1.06, 1.46 | 1.65, 2.22 |

Other builds ran on the same machine. Debian's OpenSSL 3.0 ran everywhere.

| Phase | Process | Share of the edge | Kernel | OpenSSL | sigedge's code |
|---|---|---|---|---|---|
| Production mix | Listener | 65% | 61% | 4% | 21% |
| | Gateway | 35% | 43% | 10% | 31% |
| Resumed reconnections | Listener | 77% | 22% | 48% | 10% |
| | Gateway | 23% | 44% | 11% | 28% |

No function of sigedge has 2%. The listener alone is at 1.7 to 1.9 times Kamailio; the rest is the second hop, which the stateless Kamailio lacks.
Eight of nine inputs are keepalives, and each costs a read, a write and, on loopback, the client's wake-up.

Not tried: a longer batch interval than 1 ms, which trades delay for the gateway's wake-ups (16% of its time); io_uring for the keepalives; and OpenSSL 3.5, whose handshakes are cheaper.

The load generator had sent opaque bytes. A listener needs real transactions, so every peer now gets a REGISTER, and pairs of MESSAGE and 200 at the same message rate.

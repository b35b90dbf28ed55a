# The order of a call's requests, and many busy identities

## Order

`ConnectionSelector` chose between a common and an overflow connection for each request by itself (0141). After nine
unanswered requests an ACK overflowed, and the re-INVITE behind it did not. A core that reads the re-INVITE first answers
491 or 500.

| Option | Verdict |
|---|---|
| The same limit for ACKs as for other requests | Fixes the example only: any pair can straddle the limit |
| A whole identity is on common or on overflow connections | The same at each change, and it traps a PBX on one core process (0141) |
| A call never leaves its connection | Eight Call-IDs then flood all common connections |
| Refuse what exceeds the window, and let the phone retransmit | The retransmissions are unordered |
| **A call moves only when its latest request is known to be read; until then its requests wait in the gateway** | Chosen |

A response shows that everything before it on that connection was read. An ACK gets none, so a request also counts as read
after 1.5 s, the time after which the pool calls a node silent. That wait would hit every BYE behind an ACK at a busy PBX,
so a call that is already on a common connection may take the identity's window from 24 to 96.

A library phone sent 2,000 pairs of ACK and INVITE, in bursts of ten pairs that the core read afterwards:

| Call-IDs | Swapped on 701cdaf | Now |
|---|---|---|
| 2,000 | 1,899 | 0 |
| 20 | 1,900 | 0 |
| 1 | 1,900 | 0 |

What can still reorder: loss on the flow, a lost connection, a core that leaves a common connection unread for 1.5 s
while the call moves, and responses, which follow their request's connection.

## Many identities

Each identity's window refills by 20 requests of 4 KiB a second whether or not the core reads. A hundred identities may
therefore put 8 MB/s on the common connections. In `tests/integration/gateway/test_core_overload.py` they offer about 3 MB/s to a core
that reads at most 0.8 MB/s, while an ordinary phone sends 100 requests at up to 5 a second. Its missing requests and its
slowest one, in one run each on a shared machine:

| Who must also pay from one shared window | 64 kB requests | 3 kB requests |
|---|---|---|
| Nobody (701cdaf) | 77, 10.0 s | |
| Identities with over 16 KiB that the core's TCP has not acknowledged | 0, 1.2 s | 22, 19.0 s |
| Identities with over 4 + 1/s requests that had no prompt response | 0, 4.6 s | 7, 4.8 s |
| **Identities that send over 10 KiB/s on any connection** | 0, 0.7 s | 0, 3.0 s |

The second row repeats a mistake of 0141: TCP shows a backlog only after the core's receive buffers are full. The third
counted the ordinary phone as busy. Every prompt response refills the shared window, so it does not limit PBXs that the core
keeps up with. Identities that each stay under 10 KiB/s can still exceed a core together. They are then served alike.

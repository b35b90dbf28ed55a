# One rule for a share per identity

**Problem.** Limits were global or per endpoint, and one certificate can make any number of endpoints. 280 instances reserved a
gateway worker's 512 MiB of reassembly memory, and 100 unreachable phones emptied its retransmission budget (A13). A fixed quota must
choose between a PBX and safety: at 8 MiB each, 64 identities fill 512 MiB.

The counts are computed, not measured: greedy identities that arrive one after another until a newcomer gets less than a 70 kB message.

| Rule, for 512 MiB and a first user's 8 MiB | Identities | Verdict |
|---|---|---|
| Fixed quota | 64 | Too few |
| Share = free memory / 64 (dynamic thresholds, as in switches) | about 310 | Fair only after the early holders have released |
| Half of the pool is reserved for users of under 128 KiB | 2,080 | 32 identities cut a PBX to 128 KiB |
| **The share halves with each eighth that the others hold** | about 2,000 | 32 identities leave it 2 MiB. No third parameter |
| Evict from the largest holder | 7,600 | Needs an ordered index, and an eviction path in each user |

Rates reuse the rule: a spent token is held until it is refilled, oldest first. A slow reader also needs scheduling, since a share of a
FIFO queue still delays everyone; `FairQueue` adds start-time fair queueing.

**Keeping it off the fast path.** The duplicate table and the trunk queues account only for what exceeds 2 million entries or 1 MiB.
A downlink message names only an endpoint, which is its own identity until a proxy's frame or report names the real one.

**`skip_route`** visited all of a peer's messages for each report of absence. It now builds an index by proxy at its first call for a
peer, so other peers pay nothing. A search that finds nothing also extends the known absence: 2,000 calls to a closed flow cost fewer
than 200 trunk messages (`RelayTest.SendsFewTrunkMessagesForManyCallsToClosedFlow`).

**Mistake.** The identity was a defaulted parameter of the receiver, and the relay omitted it, so all phones had one 8 MiB share. The
receiver's tests passed. The first test of the whole relay found it.

**Retransmissions in a trunk's backlog.** While a message waits for seconds, its phone queues a copy behind it every second. The writer
now omits a frame while an identical one waits. Goodput in each second at twice a worker's capacity, uplink only, in the virtual time of
`overload_test.cc`:

| Trunk writer | Goodput, of capacity |
|---|---|
| Unaware of the backlog | 0.89, 0.77, 0.77, 0.91, 0.99 |
| With shares, omitting identical frames | 0.97, 1.00, 1.00, 0.97, 1.00 |

The model has one proxy. With three routes, up to three copies still arrive, one on each trunk.

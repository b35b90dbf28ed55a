# Whether a proxy needs a write quorum to be ready

**Problem.** `/ready` looked only at the workers, which need one store's reply. The handshake thread has its own store client, and
refuses until two stores have told it that they serve. It asks a store that is catching up every 500 ms, so the first handshake after
`cluster up` could get a retry hint. With two of three stores dead, a restarted proxy reported ready after 0.2 s.

| Option | Verdict |
|---|---|
| Ready only while there is a quorum | Rejected: a store outage would make every proxy unready at once, although all established flows work |
| Ready once there has been a quorum | Rejected: a proxy that restarts during the outage loads flows from the remaining replica, but would stay unready |
| Ready once every store has answered or failed | Rejected: that view is stale in exactly the case above |
| **Ready once there has been a quorum, or 10 s after the first store reply** | Chosen |

The 10 s covers a store's 3 s timeout for a silent peer, its first sync and the status interval. It is not tuned. The proxy registers and
serves flows during the wait, so only tools that poll `/ready` see it.

**Limit.** As in admission, one partition with a quorum is enough. With more than three stores, a first handshake can still select a
partition that has none yet; its write is then retried for 700 ms.

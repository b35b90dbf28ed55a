# Attempts to break cluster time and revocations

A model that had written neither mechanism read both, and then tested the real programs.

## Found and fixed

| Attempt | Result | Fix |
|---|---|---|
| Revoke 5,000 certificates of one identity, as a fleet of kiosks would | The import took 7.4 s, and each later change 2.2 s. A merge compared all pairs, and a gateway hashed every serial number for each of that identity's messages. | Entries are sorted by the certificate's tag, so both are binary searches. 40,000 now take 0.9 s. An entry has 4 more bytes. |
| Lose one earlier batch on every node, as a job that deletes old files would | **A proxy admitted the revoked phone.** etcd named only the latest version, which another batch had. | That record also counts the buckets that have a batch, which never decreases. Proxies wait, and `cluster init` supplies the plan's copy. |
| 44 files as people save or mistype them | **The command succeeded and revoked nobody** for Latin-1, a zero-width or directional character, `sip:*@domain` and `@domain`. `Alice <a>, Bob <b>` revoked only Bob, and `URI;serial=5E` the whole identity. | Each is refused, with its cause. |
| Flip a bit of a store's saved generation. Or correct the time, rotate the authority, and delete two stores' files. | The store never gets a time, which is safe. But it said "1 of 3 stores are reachable". | It names the peer that rejects its generation, and the file to delete. |

The count does not reveal that every node's batch of one bucket was replaced by an older one while a later batch of another stayed. A version for each bucket would, but dropping an expired entry can lower it.

## Held

- `test_control_audit.py`, 12 runs of 40 random steps on 3 or 6 stores. It kills, pauses and restarts any nodes, and erases, rolls back or flips bits in the files of one zone's stores and of all proxies and gateways.
  Commands came from two copies of the plan, with clocks 7 h off. 46 of 106 were confirmed, and none of 340 answered handshakes contradicted one. With wall clocks from 40 years behind to 300 days ahead, before and after a correction,
  none of 745 readings of a ready store's time was off by 3 s, and no record was lost. 24 further runs passed too.
- An import of 200,000 that is killed at six points, between restarts and commands from an older plan.
- A correction, a new authority, two replaced disks, and then a start without the third store.

`--expires` with a mistyped past date ends the entry at the next command. Lists of expired certificates are legitimate, so that stays.

## The simulator's idle phones

The profile `control` left an idle phone unreachable for over 60 s in about one of 10,000 seeds. The four that were traced had three causes:

| Seeds | Cause | Fix |
|---|---|---|
| 2 | The flow was dated 7 h ahead. After the correction, a restarted proxy expanded its creation slot wrongly, and took the ID for a forgery. A store's clock in the wrong time zone would do that to the whole fleet. | The slot is exact up to 12 h ahead instead of 2. Its 16 bits cover 36.4 h, and a flow lasts at most 24. |
| 1 | A phone with one route followed a step back only once its replies had been behind for an interval. Rounds are 98% of an interval apart, so that took three of them, and the phone rejected every message meanwhile. | 7/8 of an interval suffices. |
| 1 | The flow was dated 7 h behind, so the correction expired it. | None. Proxies are silent for an expired flow, and its phone waits as after a lost record. |

After those fixes, **100,000 new seeds** (from 8,000,000, on d65d9153) gave no wrong answer, in 33,556 corrections, 111,107 restorations from backups, 723,730 confirmed commands and 13 million handshakes of revoked phones. Two failed, both by the third cause.
The start a few seconds behind that [1100](1100-one-rule-for-cluster-time.md) saw once did not recur, and its cause is unchanged.

## A million revocations

On four cores, after the fixes above. The times are the slowest of 10 commands, or of 5 with 24 proxies.

| | Import | `flow revoke` | Cut-off | Longer start | Bytes per entry |
|---|---|---|---|---|---|
| Identities | 6.0 s | 0.35 s | 0.35 s | 0.27 s | 49 to 51 |
| Identities, 24 proxies | 8.1 s | 0.36 s | 0.36 s | 0.22 s | 48 to 56 |
| Serial numbers | 8.2 s | 0.50 s | 0.54 s | 0.38 s | 87 to 92 |
| CRL | | Reload in 1.6 s | | 1.5 s | 21 to 35 |

The tag's 4 bytes cost 8 and 14, probably because batches moved up an allocator's size class.

## The rows that stay in the README

Each proof ([1101](1101-two-partition-map-rows.md), [1121](1121-when-revocations-are-current.md), [1146](1146-four-registrar-limits.md)) was checked for an input that differs between its two histories. None was found.
The two rows on revocations are one choice: refusing in the first widens the second to any cold start without a zone. In the first, none of the four holders of the revocation is both reachable and intact, and two have lost confirmed writes, which is beyond P1.

## Size: still a miss

The goal was under 1,900 lines. This review removed the per-identity map, and two of a replica's three sets of answers, but its fixes added as much.

| Part | Lines |
|---|---|
| Cluster time, on stores and their clients | 1,042 |
| Revocations, without commands and CRLs | 1,126 |
| The records and protocols of 0.4.0 | 198 |
| Sum | 2,366 |

The only cut of that size is the rule of age with the proxies' samples, which leaves the majority's interval. Two stores that restart with wrong clocks would then move every running node, which 0.4.0 survives and
`RandomClockFaultTest` requires. It was not made.

# A fleet that is half release 0.2.0

**Problem.** Released phones have no budget (P8) and cannot change. Operators need to know what a cluster can take while half of their
phones are old.

**Method.** A copy of the old client in the generator would be thousands of lines to keep. Instead `bench/mixed_fleet.py` runs one shard
with the released `sigedge-load` and one with ours, against new nodes (944ffe4):

    bench/mixed_fleet.py SCENARIO build/release/bin/sigedge-load RELEASE/sigedge-load --output-directory DIR

The scenarios are release 0.2.0's `congestion/network-surge.toml` and `network-outage.toml`, with 4,800 phones. The limit covers only
phones' packets, of which a proxy receives 124 a second, and was set to 625, 250 and 147. Each row is one run, on a busy machine.

| Fleet | Link's load | Cause | Lost 15 to 45 s after it | Lost 45 to 80 s after it | New handshakes |
|---|---|---|---|---|---|
| Half old | 20% | 10x surge | 0 | 0 | 0 |
| Half old | 20% | 45 s outage | 0 | 0 | 0 |
| Half old | 50% | Surge | 0 | 0 | 0 |
| Half old | 50% | Outage | 0 | 2 of 688 | 0 |
| Half old | 85% | Surge | 8% | 2% | 3 |
| Half old | 85% | Outage | 19% | 23% | 320 |
| All new | 85% | Surge | 0 | 0 | 0 |
| All new | 85% | Outage | 6% | 3% | 74 |

Old and new phones lose about equally, because they share the link. But 310 of the 320 handshakes were of new phones, probably because the
old ones' retries take the link. The two losses at 50% were not traced. The last row misses the goal for new phones.

With nine proxies, a 7 s pause and two crashes 12 s apart, neither half lost a message or broke a promise. Both repaired their routes within
3.6 s, and the longest takeover was 19 ms for new phones and 55 ms for old ones.

**Result.** Such a fleet takes proxy faults as a new one does, but recovers from congestion only with links at about half of their limit.
The released generator has no TCP fallback or MTU probes, so real old phones are somewhat worse. Saturated workers were not measured.

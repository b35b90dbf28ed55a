# Limits that a large cluster reaches first

| Limit | Reached at | Evidence | Change |
|---|---|---|---|
| `somaxconn`, 4,096 | A zone's phones reconnecting | `ss` shows the capped backlog | The package sets 65,535 |
| Kamailio's 2,048 connections | 171 gateway workers | Its default | 32,768; tested with 3,000 |
| Kamailio's 1,024 descriptors under systemd | About 80 workers, so earlier still | By reading: Debian's unit sets no limit | `LimitNOFILE` in the drop-in |
| Kamailio's private memory | Raising the limit above | With 16,384 connections and 8 MB, it did not start | 16 MB in the drop-in, which therefore also defines the limit |
| A command's 1,024 descriptors | About 250 silent nodes | `status` of 609 silent nodes blamed "Too many open files" for 355 | Every command raises its soft limit; only nodes did |
| The neighbour table, 1,024 | A gateway or store with that many proxies' hosts on its subnet | The kernel's default; not reproduced, because the table is shared by the whole machine | The package sets 16,384 |
| Connection tracking, 262,144 | One proxy's routes | A phone made two entries | `notrack.nft` in each export |
| A reconnection to etcd loads every value | | [1141](1141-refreshed-registrations.md) | |

**A wrong guess.** etcd's JSON gateway carries all watches on one HTTP/2 connection, and Go's server allows 250 streams by default. Debian's 3.4.23 accepted 3,000 watches.

**Connection tracking.** The proxy's unit could load the rule itself. But an untracked packet is neither translated nor `established`, so that would cut off hosts that publish a container's port, or whose output
policy is to drop. The export generates the file instead, because it knows the ports. The rule also covers requests from the host itself: with only the replies exempt, the rest of such a connection would be `invalid`.

The clouds' figures are from their documentation, and were not measured.

**Not changed.** Kamailio's listening backlog of 1,024 has no setting in 5.6; a gateway's attempt that overflows it is repeated. The selector's hash has 256 values, so a core node sends through at most 256 gateway workers.

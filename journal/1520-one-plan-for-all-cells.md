# One plan for all cells

## Problem

A plan described one cluster. Cells need common authorities and a common map, but their own etcd, stores and record keys, and a running
cluster must become the first cell where it stands.

## Layout

| Option | Outcome |
|---|---|
| A subdirectory with an ordinary plan for each cell | Not built. A running cluster's files would move, or cell 0 would be special. Names must be unique across plans that do not see each other, and the supervisor and the load generator would each need a level above them. |
| One plan whose nodes have a cell, and `Plan::select_cell()` as the view for operations | Chosen. File names were already unique by node. The load generator's network and fault injector needed no new addressing. |

The cost is that one `plan.json` and one lock serve all cells. Commands that change it are rare.

## Keys

| Option | Outcome |
|---|---|
| One ring, from which each cell's keys derive | Rotation stays one file. But retiring a key after a theft in one cell would make every cell's phones handshake. |
| A ring for each cell, and a combined file for each cell's proxies | Each change of a ring or a partner must rewrite another cell's file, which `key --file` cannot know. |
| A ring for each cell; a proxy also loads its guests' files, as the map says | Chosen. The history checks, which assume one range of IDs, run on each file unchanged. |

`key add --dir` takes a number that is new in every ring, so a later command can name "key 3" for all cells or for those that have it.

## Commands on ten cells

Ten cells with 24 proxies, 3 stores, 3 gateways and 3 etcd members each, no phones and no core, on the same CPUs as the command. Three runs, or one where
one figure stands. Each command runs on one thread for each cell.

| Command | One cell, 4 CPUs | Ten cells, 10 CPUs | Its CPU time there | Ten cells, 4 CPUs | One of those paused, at first | Now |
|---|---|---|---|---|---|---|
| `status` | 0.11 s | 0.47 to 0.51 s | 1.2 s | 3.3 to 4.2 s | 15.6 s | 3.8 s |
| `flow show` | 0.11 s | 0.45 to 0.48 s | 1.3 s | 2.6 to 3.6 s | 19.2 s | 4.1 s |
| `flow revoke` | 0.15 s | 0.59 to 0.74 s | 1.1 s | 4.5 to 6.3 s | 16.1 s | 15.6 s |
| `flow restore` | 0.26 s | 1.1 s | 2.0 s | 6.6 s | | |
| `drain` of a proxy | 0.16 s | 0.2 s | 0.06 s | 0.9 s | | |

The 330 idle processes took 3.7 of the 4 CPUs, so there the command mostly waited for a CPU. Of the 10, they took 5. The limit is the command's own CPU time spread over the other
five, 0.25 s for `status`. That time is under 4 ms for each node, in one cell as in ten.

The worst gap was a lost region, which is when an operator runs these commands. etcd's client waits 1.5, 3 and 6 s for the three members, and then the stores get 5 s. The
commands now first connect to all of a cell's etcd members, stores and gateways at once, and give the cell up if none accepts or refuses within 3 s. `flow revoke` keeps
trying, because a late answer is worth more there; the other cells have the revocation meanwhile.

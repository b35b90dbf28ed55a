# Replicating bindings

## Problem

Calls rang the wrong subscriber, and bindings differed between nodes until they expired. Reading
dmq and dmq_usrloc of 5.6.3 explained both:

- An update is matched by `ruid` and a 32-bit hash of the user. Without `server_id`, nodes in
  containers issue equal `ruid`s.
- It is sent once, and only to nodes that are `active`. A ping's timeout marks a node `pending` 32 s
  later, when it may be healthy again, and that status spreads to the others.
- Only a starting node asks for a full copy, and any received binding overwrites the local one.

## Options

| Option | Verdict |
|---|---|
| `server_id` | Fixed the wrong callee, and is kept. |
| Ask the other nodes whenever all local bindings fail | Adds 6 s, and never rings a second device. |
| A full copy whenever a peer returns | The stale side overwrites the fresh one, whose binding then expires early. |
| A retry queue per peer around dmq | Needs versions anyway, and loses a change whose origin dies after reaching one peer. |
| A shared database | Another cluster to run, on the path of every call |
| **A log of changes that peers read** | One mechanism for all cases, with no state per peer at the sender |

Only the first and last were built. The log's key is the endpoint, which also gives each device one
binding, so a new port replaces a dead one and ten stolen bindings block nobody.

## Figures

Three nodes with four processes each, a scripted gateway, single runs on shared CPUs:

| | dmq_usrloc | Log |
|---|---|---|
| Bindings per node after a 60 s partition at 200 REGISTER/s | 4,000, 8,000, 7,799 after 50 s | 12,000 each after 1.5 s |
| The same, 1 s after 100,000 REGISTERs at 2,000/s with no fault | 96,700, 100,000, 100,000 | 100,000 each |
| CPU time per node for those | 22 s | 21 s |
| A starting node has all 100,000 after | 10 s | 14 s |
| Bytes per binding | 1,690 | 2,270 |

It costs up to 50 ms of delay, and (N - 1) copies of each change at each of N nodes.

## What went wrong

- The first 60 s partition never converged in our 50 s, although a 2 s one did. The connection was in
  TCP's backoff. We had foreseen that and closed the connection in `dispatcher:dst-down`, but `$rd` there is
  cached from an earlier event. A slow test now cuts the links for 28 s.
- An unmatched CANCEL reached only the first of two peers, because `{s.count, }` does not count spaces
  although `{s.select,0, }` splits at them. Our CANCEL test had two nodes; an independent check had three.
- We meant to let htable expire the log. Its timer scans every table every 2 s, so the log is trimmed from
  its start instead.

# One rule for cluster time

**Problem.** `StoreClock` had grown by one fix for each reported fault (0503, 0601, 0605, 0732, 0740, 0741, 0742, 0831). It had 22 members and five
overlapping states: provisional, final, correcting, pending and confirmed. No model checked it, and the README listed two ways in which it returned
to a wrong time. Both have one cause: a correction left no trace on disk, so after a restart nothing told it from a wrong clock (0740 proves that).

**Rule.** `docs/store.md` has it in ten lines. Times are ordered by generation and then by age, and a store's decision is a function of its own clock and
of the latest sample of each node.

| Before | Now |
|---|---|
| Correcting, pending and final | A correction increments the generation. That voids every running time, and an ordinary start follows. |
| Provisional, with a deadline per store | Derived from the age. Unanimity for 60 s raises the age, so the property travels with the time. |
| The first store by name chooses | Every store may start a time, because the oldest wins. |
| Yield before the reply, on one request | The store withholds its time, and yields once the request is repeated. That closes the limit of 0831. |
| Four ways to settle a split or choose a peer | One score: a majority of stores, most nodes, the greater age |
| A sole proxy is limited to +90 minutes, and ignored up to 60 s behind | `ExpiryClock`: no step deletes a record before its lifetime has passed on the store's monotonic clock, unless the time is established and the store's own wall clock has reached it. |

## Options

- **A store serves only while its interval intersects a majority's, and nothing else.** It is the shortest rule, but two of three stores that restart with wrong
  clocks then move every running node, which 0.4.0 survives (`RandomClockFaultTest`). The age stays.
- **An unsigned generation that any store may claim.** One store's key would set the time of the cluster. Accepting the claim only while no majority agrees
  still gives it that power whenever a second store is down, and a store from a backup could form a majority for the old time.
- **A generation that the administrator signs.** `correct-time` is an empty file, and must work without etcd and the plan. So the stores sign.
- **Signatures of a majority.** After three stores join three, the new ones could not verify the proof. Two suffice against one stolen key, and two stolen
  stores already own a partition. A proof whose certificates have expired is replaced by two stores' own replies.
- **Never trusting a step for expiry.** A store that returns after a day with a full disk would free nothing for six hours. Hence the exception.

## What the model found

The unit tests passed at the first run. `model/cluster_time.pml` then found two faults in the new code:

1. A store from a backup and a store that had missed the correction chose between their wall clocks after the timeout, and the uncorrected one won. They now wait
   (`TwoStoresThatMissedItDoNotChooseBetweenTheirWallClocks`).
2. The first store to count the votes started a time before it had a second signature. A proxy took that time without a proof, and then could not correct a store
   that had missed it. The first fix, that a proxy keeps its older proof, failed too: the proxy then offered the new time under the old generation, and a correcting
   store took it for a running time and withdrew its vote. Now no time starts without a proof. Both traces need `-DMAX_RESTART_COUNT=3`.

Three other traces became assumptions, which the model states: a disk is lost in the middle of a correction (twice), and the two correcting stores do not meet
for an hour, after which each takes its file for a leftover.

## What the simulator found

The profile `control` found five more in its first 20,000 seeds, in details that the model abstracts:

1. A store with an empty disk and a new time 7 h ahead skipped its peers' records as expired, and then served without them (I11). Release 0.4.0 has that fault too: 0601 says that
   such a store "has no record from an earlier time". It now expires nothing until its time is established, and records raise the lower bound only under an established time.
2. After a correction, a record from the wrong time "confirmed" the wall clock of the store that had missed it. A new generation now voids the bound.
3. Stores that had learned of the correction before their own vote counted waited an hour for an established time, if they were half of four.
4. Between a reply with a proof and its next tick, a store gave its old time the new generation. One seed in 8,000 showed it.
5. One of five stores counted a majority of votes that were then withdrawn, and stayed alone in its generation for ever. A generation now lasts only as long as its votes
   until a second store has it. The model had missed this because its convergence check started from proven generations only.

With revocations added, 24,000 new seeds of that profile on the final code admitted no revoked phone, deleted no live record and moved no running node. Six failed: in four, an idle phone was
unreachable for over 60 s, and one exceeded P8 by a packet. In the sixth, every corrected node stopped during a cut, and the next store started 3 s behind, probably from a dead proxy's
delayed requests: a repetition does not bound a one-way delay. Asking proxies for a round trip would. A replica that becomes current without one zone fails 5 of 800 seeds; one that ignores
etcd's version passed 800, so that rule is rarely reached.

## What a tester found

A model that had not written the code attacked it on real processes, and reported three faults:

1. In a cluster without an established time, a clock 7 h before its own record won after the timeout. The simulator's first fix had caused that, so such records again guide this choice.
   With a bound, the stores took the record's date instead of the other clock, as 0601 had decided. That is wrong by the length of the outage even if only one clock is, and
   `ExpiryClock` now protects the records, so they take the other clock.
2. The wall clock was read once, so a time server's correction during the wait was ignored. It is now read at every tick.
3. Two stores from backups, whose wall clocks are still wrong, outvote a corrected third if every node has stopped. This stays: two stores with new disks and right clocks beside one
   wrong clock give the same inputs, and that is the promised case.

## Cost

- The code grew from 823 to 1,033 lines, although the aim was to shrink it. `StoreClock` fell from 583 to 466 lines, and from 22 members to 17. The signed generation
  (194 lines with its label) and `ExpiryClock` (50) are new, and the choice among wall clocks (109) moved out of it. Without the first, the README's row on corrections would have stayed.
- A sole proxy that was frozen, and then sees all stores restart, sets the time back by the length of its freeze, down to the newest record. Its messages equal those of a
  running proxy whose stores all have fast clocks, and that case is the promised one.
- While a time is not established, one proxy's key can move it by any amount instead of 90 minutes. It deletes no record that way, which it could before.
- While no proxy runs and no majority agrees, one store's key can move the time forward as well as back.
- A store whose wall clock is behind keeps records for their remaining lifetime after an outage.
- A new cluster expires no record in its first minute, or hour while a store is down.
- Nodes of 0.4.0 keep no generation, so a correction during the upgrade is only as durable as before on them.

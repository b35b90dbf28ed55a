# When a node knows that its revocations are current

## Problem

Five sources (disk, etcd, stores, pushes, fetches) and six flags decided whether a proxy may start, and two README rows remained:

1. A revoked phone was admitted if etcd missed the revocation, one zone was down, and the other two were restored from backups, or from empty disks and an older plan.
2. No proxy started if every running store restarted while etcd and one zone were down.

## The rule

`RecordReplica::update_current` has all of it, without I/O. It starts from what confirmation already guarantees: a command succeeds only when every running
node has the record. So **a process that is current stays current until it exits**, and the only question is what a new process must have merged:

| It has the records of | Why that suffices |
|---|---|
| A current store, or an administrator with `--assume-current` | It has every confirmed record. |
| A store of every zone | Two zones confirmed, so one that kept its disk has the record. |
| All zones but one, and a current proxy, gateway or listener | That process has every record. The zones are there to say whether it is excluded. |
| All zones but one with intact disks, and etcd | Three of these four holders confirmed. |

Nodes connect to the stores and the exchange is symmetric, so a gateway's ordinary poll tells a restarted store that the gateway is current. That fixes the test of row 2,
in which a gateway keeps running, and every case in which any one process survives.

etcd no longer has the revocations, only the signed version of the latest. While a copy lacks that version, disks do not make it current. Without this, deleting every
state directory would have admitted every revoked phone, where 0.4.0 recovered them from etcd. Now proxies wait, and `cluster init` or `cluster up` supplies the plan's copy.

A disk is *intact* if the status change times of its record files equal those that a current process noted after its last write. No program can set that time, so `cp`, `tar`, `rsync`
and every other copy shows, as does an empty directory. Renaming a whole directory back does not: it is a snapshot. A process that is neither current nor intact notes nothing, so a second restart does not help it. Plain
`cluster init` no longer vouches for its plan, which may be old. That fixes the three tests of row 1: the proxy waits, and denies the phone once the third zone returns.

## What remains, and why no rule removes both

Call the zones A, B and C. In each pair of histories below, every process stops at the end, C stays down, and the disks that start are the same bit for bit. A proxy must do the same in both.

| Nothing is revoked | A confirmed revocation exists | What starts |
|---|---|---|
| Power fails. | A and B are snapshotted, etcd stops, all zones confirm, and both snapshots are restored. | A, B, etcd |
| Power fails. | A stops, B is snapshotted, etcd, B and C confirm, and B's snapshot is restored. | A, B |

In the second row, serving would break the promise that a revocation survives one zone's restoration. So the proxy waits, which is the rest of row 2.

In the first row, either choice has a cost, and both were built. **Waiting** (the rule without its last line) admits nobody in any history, and lets `flow revoke` succeed with two zones and no etcd.
But after a site's power failure that one zone's stores do not survive, no phone is served until an operator acts: `test_flows_survive_restart_of_every_process_also_without_one_store`
failed, and that event needs two faults where the wrong answer needs four. **Serving** was kept, with the intact mark to narrow it from any backup to snapshots of whole disks. An operator who
restores one can remove the rest by touching a file. Waiting is [this patch](alternatives/1121-wait-for-every-zone.patch).

Rejected: a counter that each store writes to its disk and to etcd would reveal snapshots too, except those taken as etcd failed. It costs a write per store and interval for ever, and the pair above remains.
Requiring etcd for confirmation would break the promise that a stolen node's key cannot block a revocation ([0351](0351-records-without-etcd.md)).

## What another engineer (a model) found on the real programs

- While proxies rightly waited for a lost revocation, a command from an older plan wrote a higher version, which hid the loss. It now refuses unless a current node has answered.
- A copy of the plan that lacks a node, which is also unregistered because it is paused, does not wait for that node, as in 0.4.0. That node is current by mistake until it reaches a store, which it needs
  for a handshake too, and within a second of that it has the change. Gateways refuse the phone meanwhile.
- The simulator's profile `control` runs `RecordReplica` with backups, outages of etcd and clock faults, and found no wrong answer.

## Wrong guesses

- That waiting was free because no promise names a cold start without a zone. A test did.
- A current gateway first counted whenever all zones but one had answered. With two empty stores and no etcd, an excluded node could then have vouched for itself;
  `test_store_without_its_state_waits_for_exclusions` failed. A node with a new disk now waits for etcd or a current store.
- Confirmation polled all nodes at once. A node that is seen stopped can start and copy a store that has yet to receive the change, so stopped nodes are now checked again after all others have confirmed.

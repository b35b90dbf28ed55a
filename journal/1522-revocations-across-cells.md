# Revocations across cells

## Problem

A revocation must reach a cell that was down, cut off or not yet planned, and a partner must not serve a revoked guest.

## What "confirmed" can mean

A partner that is cut off from both the administrator and the home cannot tell that from the home's loss, in which it must serve the guests. No rule in the partner can
therefore refuse a phone that only the home knows to be revoked. The command instead calls a cell confirmed only if its partner has the change too, and `cell add` and `cell set`
have a new partner confirm before the map names it.

## Who tells whom

| Option | Outcome |
|---|---|
| Only partners exchange records | Two cells in each region form two separate rings, and the cells of a single region have no partner. |
| Each store polls every cell | Its connections would grow with the cells. |
| Each store polls one store of its partner and one of another cell, and moves on every 5 s | Chosen. It has two links at any size, and a cell needs only some reachable cell that has the change. |

The exchange compares a digest of all records, so every cell holds every cell's signed list of stores, under its own name. That is one small record for each cell, like the map.
Those lists also reveal a plan from a backup that lacks a cell, which would otherwise report a revocation as confirmed everywhere.

Another cell's answer supplies records, but never makes a copy current: a stolen store there could otherwise release a store that has lost a revocation. A cell that
restarts as a whole waits 1 s for such an answer, as it does for etcd, and then serves, because no cell may need another. An added cell has no disk to trust, so only the
administrator may publish its first partition map, after giving its etcd the latest revocation's version.

## Clocks

A revocation has no time in it. A restoration has one: flows from before it stay revoked. With one cell's time, a cell that is 120 s ahead would readmit its last 120 s of revoked flows. The
command takes the latest of all cells' times, which delays the phone in the others by the difference, and makes `flow restore` need every cell.

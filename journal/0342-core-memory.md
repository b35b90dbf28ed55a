# The core's memory

## Problem

The limit per identity was a rate, 16 MB in 2 s, of an estimate that ignored branches, parsed
structures and responses. The sizing ignored that each REGISTER, and each dmq message for it, kept a
transaction for 42 s.

## Options

| Limit | Result |
|---|---|
| The same rate with a better estimate | Not built: three identities still fill 2 GB. |
| A rate that falls with free memory | With 256 MB it admitted about 60 requests/s, and our own fuzz test was throttled. |
| **What an identity used in 30 to 60 s, against half of what is free** | Admits bursts, and the limit shrinks as more identities flood. |

`$stat(free_size)` is 32 bits wide, and the large scenarios use 8 GB, so a timer calls `core.shmmem`.
REGISTER no longer creates a transaction. A small entry keeps a late copy from undoing a removal.

## Figures

`-m 2048`, a scripted gateway that answers nothing, single runs of 50 to 62 s:

| Peak shared memory | 0.2.0 | Now |
|---|---|---|
| 2,000 REGISTER/s of new users | 1,124 MB | 265 MB |
| One identity, 100 requests/s of 60 kB to ten bindings | 1,873 MB | 621 MB |
| One identity, 500 requests/s of 1.7 kB | 549 MB, 1,094 refused | 580 MB, 20 refused |

The empty tables take 43 MB instead of 17. The first estimate was too low for large forks: we had
forgotten the selector's own copy of each branch, which is now kept only up to 8 kB.

# Memory per phone

## Problem

The goal is 1/50 of the best peer's memory. HAProxy takes 22,100 bytes a connection (0033), which leaves 442. A phone has two
resident flows and 12.4 replay floors of 8.14 bytes, so a flow may take 170. It took 270 to 317.

| Part of a flow with a 25-byte identity | Before | After | How |
|---|---|---|---|
| Traffic keys | 56 | 0 | Derived for each datagram |
| Other fields | 120 | 117 | A 1-byte epoch number |
| Identity | 25 | 25 | |
| Allocator header and rounding | 23 | 2 | An arena with 8-byte granularity |
| Two indexes, at 1 million flows | 38 | 21 | 4-byte handles instead of pointers |
| Sum | 262 | 165 | |

## Cached or derived keys

Entry 0012 cached the keys, because a derivation through OpenSSL took over 1 us. Nettle's takes a fraction of that (0064).

@@BENCH@@

Without cached keys there is also less to get wrong. A flow no longer has state that belongs to an epoch: a phone has one counter for
all epochs, so its replay window can stay, and current and stale epochs take the same path up to the check of I3.

## Not done

- Dropping the secret instead of the keys: a new epoch would need the store, so a pause during a store outage would lose flows.
- Interning the identity's domain. It would save 10 to 35 bytes, and is the next step for long identities: each 8 bytes beyond 27 add
  16 bytes a phone.

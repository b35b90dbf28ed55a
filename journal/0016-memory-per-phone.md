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

`data_path_benchmark`, 1 million flows, CPU time in ns; three alternating runs on a 32-core VM. The arena is part of the second column.

| | Cached (8687672) | Derived |
|---|---|---|
| Keepalive | 529 to 681 | 1,015 to 1,244 |
| 800 bytes up | 683 to 712 | 938 to 1,201 |
| 800 bytes down | 555 to 581 | 852 to 992 |

A key costs 0.28 us, so a keepalive's two are 10% of its 5.9 us with the kernel. **This trades one goal against another.** Cached keys
would leave 5.3 us, against a goal of about 5.1, and add 112 bytes a phone. Derived keys meet the memory goal; neither meets both.

Without cached keys there is also less to get wrong. A flow no longer has state that belongs to an epoch: a phone has one counter for
all epochs, so its replay window can stay, and current and stale epochs take the same path up to the check of I3.

## Result

In `deployment.toml`, 24 proxies held 12 million phones in 4.724 GB: 394 bytes each, or about 334 without each process's fixed 30 MB.
The replay floors, which take 6 hours to fill and are measured by `data_path_benchmark`, add 101. That is 435 marginal bytes, as the
peers are measured, with a margin smaller than the uncertainty of the fixed part. With the fixed part it is 495, or 1/45.

## Not done

- Dropping the secret instead of the keys: a new epoch would need the store, so a pause during a store outage would lose flows.
- Interning the identity's domain. It would save 10 to 35 bytes, and is the next step for long identities: each 8 bytes beyond 27 add
  16 bytes a phone.

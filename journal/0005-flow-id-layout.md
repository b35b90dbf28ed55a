# What a flow ID carries

**Problem.** The design fixes 16 bytes with at least 80 random bits and a tag. That leaves 48 bits, and three parts of the
system each needed some.

1. A worker owns a flow by its flow ID (I5), but a gateway addresses an *endpoint*. If the two are unrelated, an endpoint's
   flows land on different workers, and every downlink frame needs a shared index or a hop between threads.
2. The store must expire 86 million records without rewriting them, and find what a replica missed in 10 s.
3. I4's table of replay floors holds 6.2 million entries per proxy in the steady state, 12.4 per live phone. With the 16-byte
   ID as its key, that is over 300 of the 640 bytes per phone before any live flow is counted.

| Option | Verdict |
|---|---|
| 80 random bits, key ID, 40-bit tag | Rejected: solves none of the three. |
| Add the endpoint's shard byte | Solves 1. The kernel, the worker and the gateway all compute `shard % workers`. |
| Also add the creation time, 16 bits of 2 s slots | **Chosen.** Store keys are ordered by age (2). A floor needs a fingerprint that is distinct only among the 667 flows of its slot, so 32 bits do, and expiry is per slot (3). |

Measured: 8.14 bytes per floor at 7.2 million floors (`data_path_benchmark`, `fill_replay_floors`).

**Costs.**
- The tag is 24 bits, and there is no key ID, so every key of the ring is tried (at most 4). A flood of a million made-up IDs
  per second causes 0.06 store reads per second and key.
- The slot wraps after 36 hours, which caps the flow lifetime at 24. The tag covers the full slot, so an older ID fails it.
- An observer learns a flow's age, and 8 bits that link an endpoint's successive flows. The constant flow ID already links a
  phone across networks for 6 hours.
- Two evicted flows of one slot share a floor with probability 1.5e-7 per flow. The higher floor wins, so one phone may be
  rejected at one proxy, and uses its next route. Nothing is accepted twice.

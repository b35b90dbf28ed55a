# One NAT, and two independent checks of P2

**Problem.** The simulator and `sigedge-load` each had a NAT and a seeded random source. The NATs implemented the same rules in different code, so a result of
one said little about the other, and only one had unit tests.

**Shared now,** in `tools/fault_model`: the NAT and the random source. The NAT is the load generator's, with its types as template parameters. A mapping
has 8 bytes there, for millions of phones; the simulator needs nanoseconds, addresses as keys and 65,536 ports. The simulator had also taken its 5 s bound from
the product's `kMaxTakeoverDelay`, so that raising this constant would have loosened its own check. It now uses `checker/promise_bounds.h`.

One difference had to stay visible. The load generator grants a phone P8's allowance for a new address whenever it needs a mapping after any has expired. The simulator grants it only when
the port changes. Using the first rule for both would have loosened the simulator, so a translation reports both facts.

| Seeds | Result |
|---|---|
| 1 to 1,000, and 500 from 800,001 | Every event count, the simulated time and the longest takeover and recovery are equal before and after |
| 1 to 40, with `--trace` | Equal except for the numbers of external ports. The traffic digests differ |

**Not shared: which faults excuse what.** The checks of P2 depend on the two being independent.

- `sigedge-load` cannot see inside a node. `CellTimeline` infers from the injected faults when a promise's conditions held, and adds 5 s for recovery.
  An exemption that is too wide there makes runs pass silently, as [in 0.2.0](0370-narrow-exemptions.md).
- The simulator's `RouteChecker` and `DelayChecker` read the true state: which links are cut, and which path each proxy has validated. After a link outage they also
  extend only deadlines that the outage itself overlaps, where `RouteLedger` includes the backoff that follows it.

With one model, one wrong exemption would hide a bug from both. The injectors have nothing to share: one sends signals and writes firewall rules, and the other
sets fields of simulated hosts, for faults that the first cannot cause, such as a pause that a process does not notice.

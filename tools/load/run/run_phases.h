// The phases that a local run and a shard have in common.
#pragma once

#include "load/faults/fault_source.h"
#include "load/generator/generator.h"

namespace sigedge::load {

// Stores are listed at most this long after the scenario's duration has passed.
inline constexpr Duration kMaxListingDelay = 60s;

struct ConnectPhase {
  MonotonicTime start;
  MonotonicTime end;
  checker::Histogram connect_times;
  std::optional<Error> error;  // Why not every phone is ready.

  // Adds the phase to the record of a run from `origin`, with the machine on which it ran.
  void add_to_record(checker::RunRecord& record, checker::MachineRecord machine,
                     MonotonicTime origin) const;
};

// Waits until every phone is ready, until `deadline`, or until no phone has become ready for a long
// time.
ConnectPhase wait_for_phones(const Generator& generator, MonotonicTime deadline = kNoDeadline);

// Waits until 99.9% of the phones have had all of their routes, because the first rows of P2 hold
// only for those. Returns false if that takes longer than P2 allows.
Result<bool> wait_for_routes(const Scenario& scenario, const Generator& generator);

// Runs the scenario's traffic and events from `origin`, and waits until every message is delivered
// or has timed out. Invokes `on_poll` after each poll of `faults`.
Result<checker::RunRecord> run_timed_phase(const Scenario& scenario, MonotonicTime origin,
                                           Generator& generator, FaultSource& faults,
                                           const std::function<void()>& on_poll);

}  // namespace sigedge::load

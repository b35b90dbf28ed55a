// The phases that a local run and a shard have in common.
#pragma once

#include "load/fault_source.h"
#include "load/generator.h"

namespace sigedge::load {

// Stores are listed at most this long after the scenario's duration has passed.
inline constexpr Duration kMaxListingDelay = 60s;

// Waits until every phone is ready, and returns how long that took. Fails at `deadline`, or when no
// phone has become ready for a long time.
Result<Duration> wait_for_phones(const Generator& generator, MonotonicTime deadline = kNoDeadline);

// Runs the scenario's traffic and events from `origin`, and waits until every message is delivered
// or has timed out. Invokes `on_poll` after each poll of `faults`.
Result<checker::RunRecord> run_timed_phase(const Scenario& scenario, MonotonicTime origin,
                                           Generator& generator, FaultSource& faults,
                                           const std::function<void()>& on_poll);

}  // namespace sigedge::load

#pragma once

#include <map>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "simulator/parameters.h"

namespace sigedge::simulator {

struct SimulationOptions {
  std::optional<Profile> profile;  // Without one, the seed selects it.
  bool is_tracing = false;
};

// Totals over any number of simulations.
struct Statistics {
  std::map<std::string_view, std::uint64_t> event_counts;
  Duration simulated_time{};
  Duration max_takeover_delay{};  // Of the messages that P2 covers.
  Duration max_recovery_time{};   // From the end of the last fault until every phone is reachable.
  std::uint64_t traffic_digest = 0;  // Of the time and content of everything that was sent.
};

// Starts a cluster, runs traffic and faults, and waits for recovery. The error describes the first
// violation. Everything that happens is a function of `seed` and the profile.
Result<> run_simulation(std::uint64_t seed, const SimulationOptions& options,
                        Statistics& statistics);

}  // namespace sigedge::simulator

#pragma once

#include <map>
#include <string_view>

#include "base/result.h"
#include "base/time.h"
#include "simulator/parameters.h"

namespace sigedge::simulator {

// Each removes one allowance of the checks, or raises the load. Some seeds then fail.
enum class StrictCheck {
  kProgress,      // 60 s, also after lost records, blocked UDP or drains.
  kSettling,      // Congestion ends within 15 s, also with phones on TCP.
  kTransactions,  // The same with SIP's retransmissions.
  kLongSurge,     // A surge lasts 5 to 20 s.
  kCut,           // The delivery bound holds during a cut's first 5 s.
  kCoreReset,     // The same for a message whose connection to the core was reset.
  kSipBurst,      // Takeover is hitless in a burst of SIP's retransmissions.
  kChallenges,    // A proxy repeats no liveness challenge.
};
inline constexpr auto kStrictCheckNames =
    std::to_array<std::string_view>({"progress", "settling", "transactions", "long-surge", "cut",
                                     "core-reset", "sip-burst", "challenges"});

struct SimulationOptions {
  std::optional<Profile> profile;  // Without one, the seed selects it.
  std::optional<StrictCheck> strict_check;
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
// violation. Everything that happens is a function of `seed` and `options`.
Result<> run_simulation(std::uint64_t seed, const SimulationOptions& options,
                        Statistics& statistics);

}  // namespace sigedge::simulator

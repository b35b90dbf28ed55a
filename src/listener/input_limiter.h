#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/fair_pool.h"

namespace sigedge::listener {

// Gives each identity a share of the connections and of the worker's time. A connection whose
// identity has exceeded its rate is not read, so TCP slows it down and nothing is lost.
class InputLimiter {
 public:
  InputLimiter(ShareLimits connection_limits, std::int64_t units_per_s)
      : connections_(connection_limits), unit_time_(std::chrono::nanoseconds(1s) / units_per_s) {}

  [[nodiscard]] bool try_add_connection(IdentityHash identity) {
    return connections_.try_acquire(identity);
  }
  void remove_connection(IdentityHash identity) { connections_.release(identity); }

  // Returns when the identity's connection may be read again. The burst is one second's units.
  MonotonicTime charge_input(MonotonicTime now, IdentityHash identity, std::size_t unit_count) {
    std::chrono::nanoseconds& refilled_at = refill_times_[identity];
    refilled_at = std::max<std::chrono::nanoseconds>(refilled_at, now.time_since_epoch()) +
                  unit_time_ * static_cast<std::int64_t>(unit_count);
    return MonotonicTime(std::chrono::ceil<Duration>(refilled_at)) - 1s;
  }

  void remove_full_buckets(MonotonicTime now) {
    absl::erase_if(refill_times_,
                   [&](const auto& entry) { return entry.second <= now.time_since_epoch(); });
  }

 private:
  FairPool connections_;
  std::chrono::nanoseconds unit_time_;
  absl::flat_hash_map<IdentityHash, std::chrono::nanoseconds> refill_times_;
};

}  // namespace sigedge::listener

#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace sigedge::store {

// Estimates how long a read from one store would take, and when to stop waiting for it alone.
class ReadDelayEstimator {
 public:
  static constexpr Duration kMinHedgeDelay = 10ms;

  void add_request(MonotonicTime now) {
    if (!waiting_since_) waiting_since_ = now;
  }

  void add_reply(MonotonicTime now, MonotonicTime request_sent_at) {
    const Duration delay = get_recent_delay(request_sent_at);
    smoothed_delay_ = delay + (std::min(now - request_sent_at, kMaxSample) - delay) / 4;
    replied_at_ = now;
    waiting_since_.reset();
  }

  // It grows while the store is silent.
  [[nodiscard]] Duration estimate_delay(MonotonicTime now) const {
    return std::max(get_recent_delay(now), now - waiting_since_.value_or(now));
  }

  // Returns when a read that was sent at `sent_at` should also go to another store. Each reply
  // postpones it: hedging the reads of a store that is merely busy would multiply an overload.
  [[nodiscard]] MonotonicTime get_hedge_time(MonotonicTime sent_at) const {
    return std::max(sent_at, replied_at_) +
           std::clamp(3 * get_recent_delay(sent_at), kMinHedgeDelay, kMaxHedgeDelay);
  }

 private:
  static constexpr Duration kMaxHedgeDelay = 300ms;
  static constexpr Duration kMaxSample = 1s;
  static constexpr int kDecayDivisor = 16;

  // It decays without replies, so that a store that was slow is tried again.
  [[nodiscard]] Duration get_recent_delay(MonotonicTime time) const {
    const Duration idle_time = std::max(time, replied_at_) - replied_at_;
    return std::max(smoothed_delay_ - idle_time / kDecayDivisor, Duration::zero());
  }

  Duration smoothed_delay_{};
  MonotonicTime replied_at_;
  std::optional<MonotonicTime> waiting_since_;  // The first request after the latest reply.
};

}  // namespace sigedge::store

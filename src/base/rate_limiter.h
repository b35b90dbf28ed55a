#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace sigedge {

struct RateLimit {
  std::int64_t rate_per_s = 1;
  std::int64_t burst = 1;
};

// A token bucket in one word (the generic cell rate algorithm). It starts full. The limit is a
// parameter, so that a table of limiters stores it once.
class RateLimiter {
 public:
  RateLimiter() = default;
  explicit RateLimiter(MonotonicTime now) : refilled_at_(now.time_since_epoch()) {}

  [[nodiscard]] bool try_acquire(MonotonicTime now, RateLimit limit, std::int64_t token_count = 1) {
    const std::chrono::nanoseconds interval = std::chrono::nanoseconds(1s) / limit.rate_per_s;
    const std::chrono::nanoseconds time = now.time_since_epoch();
    const auto refilled_at = std::max(refilled_at_, time) + interval * token_count;
    if (refilled_at - time > interval * limit.burst) return false;
    refilled_at_ = refilled_at;
    return true;
  }

  void remove_all_tokens(MonotonicTime now, RateLimit limit) {
    refilled_at_ =
        now.time_since_epoch() + std::chrono::nanoseconds(1s) / limit.rate_per_s * limit.burst;
  }

  // Returns when the bucket is full again, which is soon after the latest acquisition.
  [[nodiscard]] MonotonicTime get_refill_time() const {
    return MonotonicTime(std::chrono::ceil<Duration>(refilled_at_));
  }

 private:
  std::chrono::nanoseconds refilled_at_{};
};

}  // namespace sigedge

#pragma once

#include <vector>

#include "base/fair_pool.h"
#include "base/rate_limiter.h"

namespace sigedge {

// Limits how often an identity's messages precede new calls in an overload. Its excess takes turns
// with them instead, so that a few heavy users cannot starve them (P6).
class PriorityLimiter {
 public:
  [[nodiscard]] bool try_acquire(MonotonicTime now, IdentityHash identity) {
    limiters_.resize(kLimiterCount);
    return limiters_[static_cast<std::uint64_t>(identity) % kLimiterCount].try_acquire(now, kLimit);
  }

 private:
  static constexpr RateLimit kLimit{.rate_per_s = 500, .burst = 2000};  // It admits a PBX.
  static constexpr std::size_t kLimiterCount = 4096;

  std::vector<RateLimiter> limiters_;  // Identities that collide share one. Empty until first used.
};

}  // namespace sigedge

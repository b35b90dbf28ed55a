#pragma once

#include <algorithm>
#include <utility>

#include "base/fair_pool.h"
#include "base/time.h"

namespace sigedge::gateway {

// Detects congestion between a gateway and the phones, in which it makes no second copies.
// Unreachable phones, and any few identities, cannot cause that
// (journal/0152-redundant-delivery.md).
class CongestionDetector {
 public:
  // Both copies of a message timed out, although the phone was reachable.
  void count_late_acknowledgement(MonotonicTime now, IdentityHash identity) {
    if (!tolerance_.try_acquire(now, identity) ||
        tolerance_.count_available_tokens(now) > kTolerance / 2) {
      return;
    }
    congested_until_ = now + kLossHoldTime;
    tolerance_.add_tokens(kTolerance);
  }

  void count_acknowledgement() {
    if (++acknowledgement_count_ % kAcknowledgementsPerLateOne == 0) tolerance_.add_tokens(1);
  }

  [[nodiscard]] bool is_congested(MonotonicTime now) const { return now < congested_until_; }

 private:
  // With these two, half of the tolerance takes 60 identities.
  static constexpr std::size_t kTolerance = 256;
  static constexpr std::size_t kMaxShare = 8;
  static constexpr std::uint64_t kAcknowledgementsPerLateOne = 10;
  static constexpr Duration kLossHoldTime = 3s;

  FairRateLimiter tolerance_{{.rate_per_s = 10, .burst = kTolerance}, kMaxShare};
  std::uint64_t acknowledgement_count_ = 0;
  MonotonicTime congested_until_;
};

}  // namespace sigedge::gateway

#pragma once

#include <algorithm>
#include <utility>

#include "base/fair_pool.h"
#include "base/time.h"

namespace sigedge::gateway {

// Decides when a gateway worker makes no second copies for any phone. Unreachable phones, and any
// few identities, cannot cause that (journal/0152-redundant-delivery.md).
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

  // The worker has left input unread for lack of time. A short burst does not count.
  void report_saturation(MonotonicTime now) {
    if (now - std::exchange(last_saturated_at_, now) > kMaxSaturationGap) saturated_since_ = now;
    if (now - saturated_since_ < kMinSaturationTime) return;
    congested_until_ = std::max(congested_until_, now + kMinSaturationTime);
  }

  [[nodiscard]] bool is_congested(MonotonicTime now) const { return now < congested_until_; }

 private:
  // With these two, half of the tolerance takes 60 identities.
  static constexpr std::size_t kTolerance = 256;
  static constexpr std::size_t kMaxShare = 8;
  static constexpr std::uint64_t kAcknowledgementsPerLateOne = 10;
  static constexpr Duration kLossHoldTime = 3s;
  static constexpr Duration kMinSaturationTime = 250ms;
  static constexpr Duration kMaxSaturationGap = 100ms;

  FairRateLimiter tolerance_{{.rate_per_s = 10, .burst = kTolerance}, kMaxShare};
  std::uint64_t acknowledgement_count_ = 0;
  MonotonicTime saturated_since_;
  MonotonicTime last_saturated_at_;
  MonotonicTime congested_until_;
};

}  // namespace sigedge::gateway

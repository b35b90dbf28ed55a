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

  // Follows the median of all phones' round trips, to which loss under 50% adds nothing.
  void add_round_trip_time(Duration sample) {
    constexpr int kInverseStep = 50;
    median_ = std::clamp(median_ + (sample > median_ ? median_ : -median_) / kInverseStep,
                         kMinMedian, kMaxMedian);
  }

  // Returns how long an acknowledgement may be in a busy proxy's queue.
  [[nodiscard]] Duration get_queue_timeout() const { return median_ * 3 / 2; }
  [[nodiscard]] bool is_congested(MonotonicTime now) const { return now < congested_until_; }

 private:
  // With these two, half of the tolerance takes 60 identities.
  static constexpr std::size_t kTolerance = 256;
  static constexpr std::size_t kMaxShare = 8;
  static constexpr std::uint64_t kAcknowledgementsPerLateOne = 10;
  static constexpr Duration kLossHoldTime = 3s;
  // The maximum leaves a message two retransmissions within the bound of P2.
  static constexpr Duration kMinMedian = 50ms;
  static constexpr Duration kMaxMedian = 1250ms;

  FairRateLimiter tolerance_{{.rate_per_s = 10, .burst = kTolerance}, kMaxShare};
  std::uint64_t acknowledgement_count_ = 0;
  MonotonicTime congested_until_;
  Duration median_ = kMinMedian;
};

}  // namespace sigedge::gateway

#pragma once

#include <algorithm>
#include <cmath>

#include "base/time.h"

namespace sigedge::gateway {

// Most of a call's work arrives seconds after its INVITE, so a worker whose queue has just emptied
// must not admit every call (journal/1463-pacing-calls.md). After an overload, INVITEs fill a
// virtual queue that drains a little faster than their recent rate. It reads no clock.
class CallPacer {
 public:
  // `request_time` is what the worker needs for a queued request.
  void count_invite(Duration request_time) {
    const auto interval = kRateTimeConstant / (kMaxRateFactor * ++recent_invite_count_);
    backlog_ += std::min(std::chrono::round<Duration>(interval), kRequestsPerInvite * request_time);
  }

  // Returns the backlog beyond the permitted burst, which may be negative.
  Duration update_delay(Duration elapsed, bool is_overloaded) {
    recent_invite_count_ *= std::exp(-1.0 * elapsed / kRateTimeConstant);
    time_left_ = is_overloaded ? kHoldTime : std::max(time_left_ - elapsed, 0us);
    backlog_ = time_left_ == 0us ? 0us : std::max(backlog_ - elapsed, 0us);
    return backlog_ - kMaxBurst;
  }

 private:
  static constexpr Duration kRateTimeConstant = 5s;
  static constexpr double kMaxRateFactor = 1.15;
  // A rate that the worker could serve at this cost is never limited, whatever the recent one.
  static constexpr int kRequestsPerInvite = 5;
  static constexpr Duration kHoldTime = 3s;  // After the second for which an overload is held.
  static constexpr Duration kMaxBurst = 500ms;

  double recent_invite_count_ = 0;  // It decays exponentially.
  Duration backlog_{};
  Duration time_left_{};
};

}  // namespace sigedge::gateway

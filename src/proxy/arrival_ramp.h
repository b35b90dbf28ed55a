#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace sigedge::proxy {

// Limits how fast the rate of phones that arrive from another cell can grow. A link shows its limit
// only by a queue, two or three seconds late, so the excess until then must be small
// (journal/1402-a-partner-without-headroom.md).
class ArrivalRamp {
 public:
  // `base_rate`, per second, is always admitted.
  [[nodiscard]] bool try_admit_phone(MonotonicTime now, double base_rate) {
    if (now >= second_start_ + 1s) {
      previous_rate_ = std::exchange(admitted_count_, 0) / ((now - second_start_) / 1.0s);
      second_start_ = now;
    }
    const double rate = std::max(base_rate, kGrowthPerSecond * previous_rate_);
    if (admitted_count_ >= rate * std::min<double>((now - second_start_ + kBurstTime) / 1.0s, 1.0))
      return false;
    ++admitted_count_;
    return true;
  }

 private:
  static constexpr double kGrowthPerSecond = 1.3;
  static constexpr Duration kBurstTime = 250ms;

  MonotonicTime second_start_;
  int admitted_count_ = 0;  // Since `second_start_`.
  double previous_rate_ = 0;
};

}  // namespace sigedge::proxy

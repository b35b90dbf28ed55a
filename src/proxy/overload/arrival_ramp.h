#pragma once

#include <algorithm>
#include <utility>

#include "base/time.h"

namespace sigedge::proxy {

// Raises the admitted rate gradually while phones surge in from another cell. A link shows its
// limit only by a queue, two or three seconds late, so the excess until then must be small
// (journal/1402-a-partner-without-headroom.md).
class ArrivalRamp {
 public:
  // `base_rate`, per second, is always admitted.
  [[nodiscard]] bool try_admit_phone(MonotonicTime now, double base_rate) {
    if (now >= second_start_ + 1s) {
      const bool is_surge =
          std::exchange(admitted_count_, 0) > base_rate / 2 * ((now - second_start_) / 1.0s);
      factor_ = is_surge ? std::min(kGrowthPerSecond * factor_, kMaxFactor) : 1;
      second_start_ = now;
    }
    const double rate = factor_ * base_rate;
    if (admitted_count_ >= rate * std::min<double>((now - second_start_ + kBurstTime) / 1.0s, 1.0))
      return false;
    ++admitted_count_;
    return true;
  }

 private:
  static constexpr double kGrowthPerSecond = 1.3;
  static constexpr double kMaxFactor = 100;
  static constexpr Duration kBurstTime = 250ms;

  MonotonicTime second_start_;
  int admitted_count_ = 0;  // Since `second_start_`.
  double factor_ = 1;
};

}  // namespace sigedge::proxy

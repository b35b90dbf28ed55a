#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"
#include "protocol/routing/route_capacity.h"

namespace sigedge::proxy {

// One planning worker's part of another proxy's RouteCapacity::route_rate. A surge of phones that
// need routes is thus limited before any of its packets is sent.
class RouteAllowance {
 public:
  // Each need leaves a third of the burst to the one before it. A move gains its phone nothing,
  // so moves alone fill only a small part of the capacity.
  [[nodiscard]] bool try_admit_route(MonotonicTime now, std::uint16_t route_rate,
                                     std::size_t planner_count, RouteNeed need) {
    if (route_rate == RouteCapacity::kUnlimitedRate) return true;
    const double rate = 1.0 * route_rate / static_cast<double>(planner_count);
    const double burst = std::max<double>(rate * (kBurstTime / 1.0s), kMinBurst);
    credit_ = std::min<double>(credit_ + rate * ((now - updated_at_) / 1.0s), burst);
    updated_at_ = now;
    if (credit_ < 1 + static_cast<int>(need) * burst / 3) return false;
    credit_ -= kCosts[static_cast<std::size_t>(need)];
    return true;
  }

 private:
  static constexpr Duration kBurstTime = 500ms;
  static constexpr double kMinBurst = 6;
  static constexpr std::array kCosts{1.0, 1.25, 4.0};  // By RouteNeed.

  double credit_ = 0;
  MonotonicTime updated_at_;
};

}  // namespace sigedge::proxy

#include "protocol/link_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/timing.h"

namespace sigedge {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Duration kTargetDelay = 120ms;
constexpr Seconds kIntegralTime = 4s;
// A longer delay is left from the onset, and says nothing about the present load.
constexpr double kMaxIntegratedError = 1.5;
constexpr double kMaxIntegral = 5;
// Without a queue, the integral's rate of decline grows by this much per second.
constexpr double kIdleAcceleration = 1.5;

// The allowance's change per second. A queue of 3 s that drains at 85% load stays below it.
constexpr double kRefillRate = 0.5;
constexpr double kStandingRate = -0.125;
constexpr double kGrowingRate = -4;
constexpr Duration kMaxPeakInterval = 150ms;  // A longer time is no steady growth.

}  // namespace

void LinkController::update_fraction(Duration elapsed, Duration delay) {
  update_allowance(elapsed, delay);
  idle_time_ = delay < kTargetDelay / 2 ? std::min<Duration>(idle_time_ + elapsed, 2s) : 0s;
  if (integral_ == 0 && delay <= allowance_ + timing::kMaxTrunkDelay) {
    fraction_ = 1;
    return;
  }
  allowance_ = 0s;
  const double error = 1.0 * (delay - kTargetDelay) / halving_delay_;
  integral_ += std::min(error, kMaxIntegratedError) * (elapsed / kIntegralTime) -
               kIdleAcceleration * Seconds(idle_time_).count() * Seconds(elapsed).count();
  integral_ = std::clamp(integral_, 0.0, kMaxIntegral);
  fraction_ = std::exp2(-std::max(integral_ + error, 0.0));
}

void LinkController::update_allowance(Duration elapsed, Duration delay) {
  const bool has_queue = delay > timing::kMaxTrunkDelay;
  Seconds change = (has_queue ? kStandingRate : kRefillRate) * elapsed;
  time_since_peak_ = std::min(time_since_peak_ + elapsed, kMaxPeakInterval);
  if (delay > std::max(peak_delay_, 2 * timing::kMaxTrunkDelay)) {
    change += kGrowingRate * std::exchange(time_since_peak_, 0s);
  }
  peak_delay_ = has_queue ? std::max(peak_delay_, delay) : 0s;
  allowance_ =
      std::clamp<Duration>(allowance_ + std::chrono::round<Duration>(change), 0s, max_allowance_);
}

}  // namespace sigedge

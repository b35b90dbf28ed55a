#include "client/routes/adaptive_interval.h"

#include <algorithm>
#include <utility>

namespace sigedge::client {
namespace {

// One address change may be a NAT's restart or a handover. Two within this many rounds are
// expiries.
constexpr int kRepetitionRoundCount = 8;
// An increase follows this many rounds without an expiry, doubled for each increase that failed.
constexpr int kIncreaseRoundCount = 16;
constexpr int kMaxFailedIncreaseCount = 5;
// A longer idle time than the interval and this margin means that the device was suspended.
constexpr Duration kIdleTimeMargin = 1s;

}  // namespace

AdaptiveInterval::AdaptiveInterval(Duration max_interval)
    : max_interval_(std::chrono::ceil<Milliseconds>(max_interval)) {}

void AdaptiveInterval::inherit_state(const AdaptiveInterval& previous) {
  if (previous.max_interval_ == max_interval_) *this = previous;
}

void AdaptiveInterval::set_min_interval(Duration min_interval) {
  min_interval_ = std::min(std::chrono::ceil<Milliseconds>(min_interval), max_interval_);
  set_interval(interval_);
}

void AdaptiveInterval::handle_address_change(Duration idle_time) {
  if (idle_time < min_interval_ || idle_time > interval_ + kIdleTimeMargin) return;
  round_count_ = 0;
  switch (std::exchange(latest_event_, LatestEvent::kNone)) {
    case LatestEvent::kNone:
      latest_event_ = LatestEvent::kExpiry;
      break;
    case LatestEvent::kExpiry:
      set_interval(std::min(idle_time, get_interval()) * 2 / 3);
      break;
    case LatestEvent::kIncrease:
      set_interval(get_interval() * 4 / 5);
      failed_increase_count_ = std::min(failed_increase_count_ + 1, kMaxFailedIncreaseCount);
      break;
  }
}

void AdaptiveInterval::handle_periodic_round() {
  if (++round_count_ > kRepetitionRoundCount &&
      std::exchange(latest_event_, LatestEvent::kNone) == LatestEvent::kIncrease) {
    failed_increase_count_ = 0;
  }
  if (round_count_ < kIncreaseRoundCount << failed_increase_count_) return;
  round_count_ = 0;
  if (interval_ == max_interval_) return;
  set_interval(get_interval() * 5 / 4);
  latest_event_ = LatestEvent::kIncrease;
}

void AdaptiveInterval::set_interval(Duration interval) {
  interval_ = std::chrono::floor<Milliseconds>(
      std::clamp<Duration>(interval, min_interval_, max_interval_));
}

}  // namespace sigedge::client

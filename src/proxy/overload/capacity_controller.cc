#include "proxy/overload/capacity_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sigedge::proxy {
namespace {

// A link that loses packets at a lower rate is faulty, and fewer routes would not help it.
constexpr double kMinSaturatedRate = 200;
constexpr double kMinLossFraction = 0.01;
// A link with a long queue loses nothing until phones' keepalives have long timed out.
constexpr Duration kMaxQueueDelay = 100ms;
// A queue of keepalives caps the level at 1, and at 1 less for each further kDelayPerLevel. Phones
// obey the level within seconds, so the queue stays far below the timeouts of trunks and reads.
constexpr Duration kDelayPerLevel = 600ms;

// The utilization to which admission fills the capacity.
constexpr double kTargetUtilization = 0.95;
// That of a link that queues: near its limit, delays cause retransmissions, which fill it.
constexpr double kQueueTargetUtilization = 0.85;
// The share rises below the first. The other two concern open routes alone: no third route is
// admitted above the second, and the share falls above the last.
constexpr double kLowUtilization = 0.8;
constexpr double kFullUtilization = 0.88;
constexpr double kHighUtilization = 0.94;
constexpr double kMinShare = 0.25;
// Per keepalive interval with and without evictions. A machine whose speed varies then settles at a
// share at which it seldom has a queue.
constexpr double kMaxShareDecrease = 0.6;
constexpr double kMaxShareIncrease = 0.08;

// The part of the capacity that second routes get in any case.
constexpr double kMinRouteUtilization = 0.01;
// Answering every keepalive and a zone's loss multiply the packets by under this. Any link carries
// kMinLinkRate.
constexpr double kReplyFactor = 2;
constexpr double kMinLinkRate = 1000;
constexpr double kUnmeasuredGrowth = 1.2;
constexpr double kLevelStep = 0.25;  // Per second.
constexpr double kMinProbability = 1.0 / 16;
constexpr double kMaxLevel =
    1 + 1.0 * RouteCapacity::kMaxAdmission / RouteCapacity::kAllSecondRoutes;

// An estimate grows by a factor of e in this multiple of the time for which it was confirmed. So a
// short disturbance is soon forgotten, and a slow link is seldom tried.
constexpr double kMemoryFactor = 100;
constexpr double kMaxMemoryS = 3600;
constexpr double kMaxEstimateDecay = 0.8;  // In one sample.

}  // namespace

void CapacityController::add_sample(Duration elapsed, const LoadSample& sample) {
  const double elapsed_s = elapsed / 1.0s;
  const double rate = static_cast<double>(sample.packet_count) / elapsed_s;
  const double opening_rate = static_cast<double>(sample.opening_packet_count) / elapsed_s;
  rate_ += (rate - rate_) / 2;
  steady_rate_ += (rate - opening_rate - steady_rate_) / 4;
  const bool has_loss = sample.lost_segment_count >= 2 &&
                        static_cast<double>(sample.lost_segment_count) >=
                            kMinLossFraction * static_cast<double>(sample.segment_count);
  const Duration previous_delay = keepalive_delay_;
  keepalive_delay_ = sample.keepalive_delay.value_or(keepalive_delay_ / 2);
  const bool has_queue =
      std::max(sample.trunk_delay.value_or(Duration()), keepalive_delay_) > kMaxQueueDelay;
  const bool is_sample_saturated =
      (has_loss || has_queue || sample.is_worker_overloaded) && rate >= kMinSaturatedRate;
  const bool is_saturated =
      std::exchange(was_sample_saturated_, is_sample_saturated) && is_sample_saturated;
  // A pause of the process is one sample, and must not count for its whole length.
  const double step_s = std::min(elapsed_s, 2.0);
  // The link may have been idle in the part of a sample after its queue drained.
  if (is_saturated) max_rate_ = std::max({rate_, rate, kMaxEstimateDecay * max_rate_});
  if (is_saturated) has_long_queue_ = has_queue;
  update_estimate(step_s, is_saturated);

  const double utilization = max_rate_ != 0 ? rate_ / max_rate_ : 0;
  const double steady_utilization = max_rate_ != 0 ? steady_rate_ / max_rate_ : 0;
  // If handshakes and new routes have caused the queue, refusing them drains it.
  const Duration excess_delay = std::min(previous_delay, keepalive_delay_) - kMaxQueueDelay -
                                (steady_utilization < kLowUtilization ? kDelayPerLevel : 0s);
  const bool is_evicting = is_saturated && excess_delay > 0s;
  update_share(step_s / std::max<double>(keepalive_interval_ / 1.0s, step_s), utilization,
               steady_utilization, is_evicting);
  if (is_saturated) {
    // Refusing more gains nothing once little is being admitted.
    const bool is_opening = opening_rate > (1 - kTargetUtilization) * rate;
    const double min_level = is_opening && !has_queue ? kMinProbability : 1;
    level_ = level_ > 2 ? 2 : std::max(level_ - kLevelStep, std::min(level_, min_level));
    if (keepalive_delay_ > kMaxQueueDelay) level_ = std::min(level_, 1.0);
  } else if (!is_sample_saturated) {
    level_ = level_ < 2 ? std::min(level_ + kLevelStep, 2.0) : kMaxLevel;
  }
  level_ = std::min(level_, steady_utilization < kFullUtilization ? kMaxLevel : 2);
  if (is_evicting) level_ = std::max(1 - 1.0 * excess_delay / kDelayPerLevel, -1.0);
}

void CapacityController::update_estimate(double step_s, bool is_saturated) {
  if (is_saturated) {
    saturated_rate_ = max_rate_;
    saturated_time_s_ += step_s;
  } else if (max_rate_ != 0) {
    const double memory_s = std::min(kMemoryFactor * saturated_time_s_, kMaxMemoryS);
    max_rate_ = std::max(max_rate_ * std::exp(step_s / memory_s), rate_);
    if (max_rate_ > 2 * saturated_rate_) max_rate_ = saturated_time_s_ = 0;
  }
}

// Phones follow a change within one round, so the load reflects an earlier share.
void CapacityController::update_share(double interval_count, double utilization,
                                      double steady_utilization, bool is_evicting) {
  max_share_ = is_evicting ? std::max(share_ - kMaxShareDecrease * interval_count, kMinShare)
                           : std::min(max_share_ + kMaxShareIncrease * interval_count, 1.0);
  share_ = std::min(share_, max_share_);
  followed_share_ += (share_ - followed_share_) * std::min(2 * interval_count, 1.0);
  if (steady_utilization > kHighUtilization) {
    share_ = std::clamp(followed_share_ * kFullUtilization / steady_utilization, kMinShare, share_);
  } else if (utilization < kLowUtilization) {
    share_ =
        std::min({share_ + interval_count / 2, max_share_,
                  std::max(share_, followed_share_ * kFullUtilization / (utilization + 0.01))});
  }
}

RouteCapacity CapacityController::get_capacity() const {
  const double admission = std::min(level_, 1.0) + std::max(std::min(level_, kMaxLevel) - 2, 0.0);
  const double limit =
      max_rate_ != 0 ? max_rate_ : std::max(kUnmeasuredGrowth * rate_, kMinLinkRate);
  const double spare_rate = std::max(
      (has_long_queue_ ? kQueueTargetUtilization : kTargetUtilization) * limit - steady_rate_,
      kMinRouteUtilization * limit);
  const double route_rate =
      std::min<double>(spare_rate / kPacketsPerRoute, RouteCapacity::kUnlimitedRate);
  return {weight_,
          static_cast<std::uint8_t>(std::lround(share_ * RouteCapacity::kFullShare)),
          static_cast<std::int8_t>(std::lround(admission * RouteCapacity::kAllSecondRoutes)),
          static_cast<std::uint16_t>(std::ceil(route_rate)),
          max_rate_ != 0,
          kReplyFactor * steady_rate_ < std::max(kLowUtilization * max_rate_, kMinLinkRate)};
}

double CapacityController::get_handshake_probability() const {
  return std::clamp(level_ - 1, kMinProbability, 1.0);
}

}  // namespace sigedge::proxy

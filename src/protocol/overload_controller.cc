#include "protocol/overload_controller.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "protocol/timing.h"

namespace sigedge {
namespace {

constexpr Duration kExcessTarget = 5ms;
constexpr Duration kNewCallTarget = 10ms;
constexpr Duration kNewRequestTarget = 40ms;
// Such work is only postponed by a drop, so that is the last resort. It has no allowance.
constexpr Duration kEstablishedTarget = 3s;

// A fraction may exceed its recent mean by this much, so it doubles in 115 ms at most. A sender
// that follows the level slowly can then know what to send.
constexpr double kMaxFractionFactor = 1.3;
constexpr double kMaxFractionOffset = 0.01;
constexpr std::chrono::duration<double> kMeanTimeConstant = 50ms;

// An allowance falls by 1 s per second at this delay or more, and proportionally below it. Its slow
// part falls more slowly than a backlog does at 85% of the capacity.
constexpr double kSlowDepletionRate = 0.125;
constexpr Duration kFullDepletionDelay = 200ms;
// Without a delay, it grows at this rate from kOverloadHoldTime after the latest refusals.
constexpr double kRefillRate = 0.5;
constexpr Duration kOverloadHoldTime = 1s;
// Most of the work of a call follows its INVITE, and cannot be refused.
constexpr int kCallAllowanceDivisor = 4;
// A longer gap between two updates is a pause, whose backlog is a new burst.
constexpr Duration kMaxUpdateInterval = 100ms;
constexpr Duration kUtilizationTimeConstant = 3s;
// Shorter delays also occur well below a worker's capacity.
constexpr Duration kMinReportedDelay = 10ms;
constexpr Duration kMinOverloadDelay = 100ms;

}  // namespace

void ServiceTimeMeter::add_sample(Duration elapsed, double request_count) {
  constexpr double kMinRequestCount = 256;
  elapsed_ += elapsed;
  request_count_ += request_count;
  if (elapsed_ >= 2 * min_history_ && request_count_ >= 2 * kMinRequestCount) {
    elapsed_ /= 2;
    request_count_ /= 2;
  }
}

Duration ServiceTimeMeter::predict_delay(std::size_t request_count) const {
  return std::chrono::floor<Duration>(elapsed_ *
                                      (static_cast<double>(request_count) / request_count_));
}

void ServiceTimeMeter::count_served(Duration elapsed, std::size_t request_count) {
  recent_served_count_ =
      recent_served_count_ * std::exp(-1.0 * elapsed / kUtilizationTimeConstant) +
      static_cast<double>(request_count);
}

double ServiceTimeMeter::get_utilization() const {
  return 1.0 * predict_delay(std::lround(recent_served_count_)) / kUtilizationTimeConstant;
}

Duration OverloadController::BurstAllowance::update_allowance(MonotonicTime now, Duration elapsed,
                                                              Duration delay,
                                                              Duration max_allowance) {
  const bool is_exceeded = now < refill_at_;
  const double pressure = std::min(1.0 * delay / kFullDepletionDelay, 1.0);
  const double depletion_rate =
      is_exceeded || allowance_ > kStallAllowance ? 1 : kSlowDepletionRate;
  const double rate = (is_exceeded ? 0 : kRefillRate * (1 - pressure)) - depletion_rate * pressure;
  allowance_ = std::clamp<Duration>(allowance_ + std::chrono::round<Duration>(elapsed * rate), 0s,
                                    max_allowance);
  if (delay - allowance_ > kNewCallTarget) refill_at_ = now + kOverloadHoldTime;
  return delay - allowance_;
}

void OverloadController::update_level(MonotonicTime now, const QueueDelays& delays,
                                      double utilization) {
  const Duration elapsed = std::min(now - std::exchange(updated_at_, now), kMaxUpdateInterval);
  const Duration max_allowance = std::max(
      kStallAllowance, std::chrono::round<Duration>(kMaxBurstAllowance * (1 - utilization)));
  const Duration delay = delays.input + delays.ordinary;
  const Duration standing_delay =
      ordinary_allowance_.update_allowance(now, elapsed, delay, max_allowance);
  const Duration standing_excess_delay =
      excess_allowance_.update_allowance(now, elapsed, delays.input + delays.excess, max_allowance);
  // A trunk's delay includes the wait in this worker's own sockets.
  link_.update_fraction(elapsed, std::max(delays.link - delays.input, 0us));
  const double link_fraction = link_.get_fraction();
  // No class is refused for the delay that a later one causes.
  const std::array fractions = {
      compute_fraction(delays.established, kEstablishedTarget),
      std::min(compute_fraction(standing_delay - delays.new_calls, kNewRequestTarget),
               link_fraction),
      std::min(compute_fraction(
                   std::max(delay - ordinary_allowance_.get_allowance() / kCallAllowanceDivisor,
                            delays.paced_calls),
                   kNewCallTarget),
               link_fraction),
      std::min(compute_fraction(standing_excess_delay, kExcessTarget),
               link_fraction * link_fraction)};
  const double weight = elapsed / (elapsed + kMeanTimeConstant);
  for (std::size_t index = 0; index < fractions.size(); ++index) {
    double& mean = mean_fractions_[index];
    // The previous fraction has applied until now.
    mean += weight * (1.0 * level_.fractions[index] / AdmissionLevel::kAll - mean);
    const double fraction =
        std::min(fractions[index], get_max_fraction(static_cast<WorkClass>(index)));
    level_.fractions[index] = static_cast<std::uint16_t>(fraction * AdmissionLevel::kAll);
  }
  // A request and its acknowledgements pass the link four times, and wait for TCP's window.
  const Duration total_delay = delay + 4 * std::max(delays.link - timing::kMaxTrunkDelay, 0us);
  level_.queue_delay =
      total_delay < kMinReportedDelay ? 0s : std::min(total_delay, 2 * kMaxBurstAllowance);
  if (total_delay >= kMinOverloadDelay || standing_delay > kNewCallTarget || link_fraction < 1) {
    overloaded_until_ = now + kOverloadHoldTime;
  }
}

double OverloadController::compute_fraction(Duration delay, Duration target) const {
  return delay <= target ? 1 : std::exp2((target - delay) * 1.0 / halving_delay_);
}

double OverloadController::get_max_fraction(WorkClass work_class) const {
  return kMaxFractionFactor * mean_fractions_[static_cast<std::size_t>(work_class)] +
         kMaxFractionOffset;
}

Duration OverloadController::get_max_delay() const {
  return ordinary_allowance_.get_allowance() + kNewRequestTarget;
}

bool AdmissionPublisher::try_publish(MonotonicTime now, const AdmissionLevel& level) {
  // Well below the controller's time constant. Each trunk's copy may take a system call.
  constexpr Duration kMinInterval = 4ms;
  const bool has_changed = level != published_level_;
  const bool is_due =
      level == AdmissionLevel{}
          ? has_changed  // No batch may follow.
          : now - published_at_ >= (has_changed ? kMinInterval : timing::kAdmissionRepeatInterval);
  if (!is_due) return false;
  published_level_ = level;
  published_at_ = now;
  return true;
}

}  // namespace sigedge

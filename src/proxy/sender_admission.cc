#include "proxy/sender_admission.h"

#include <algorithm>
#include <utility>

namespace sigedge::proxy {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr Seconds kRecentTimeConstant = 25ms;
// A phone applies a level for up to timing::kPhoneAdmissionLifetime, so the controller's swings
// must not reach it. Gateways absorb those. The start and the end of an overload must reach it.
constexpr Seconds kLastingTimeConstant = 1s;
constexpr Seconds kOnsetTimeConstant = 400ms;
constexpr Seconds kIdleTimeConstant = 100ms;  // The mean then doubles in 170 ms.
// A swing stays within these factors of the lasting mean. A gateway can choose among proxies, so
// higher peaks would take the phones' part of the goodput.
constexpr double kMaxDipFactor = 3;
constexpr double kMaxPeakFactor = 1.4;
constexpr double kMaxPeakOffset = 0.02;
// The worker admits this much more than it announces, for the phones that have an older level.
constexpr double kWorkerFractionFactor = 1.1;
// An exponential mean never reaches 1.
constexpr double kMinFullFraction = 0.99;

// Each served fragment pays for this many refusals, and credit lasts for this many ticks.
constexpr double kRefusalsPerServed = 0.1;
constexpr double kCreditTickCount = 20;
// A shorter backlog of the socket is a burst, whose requests the queue takes.
constexpr Duration kMaxSocketDelay = 100ms;

// One tick's step towards a limit.
double adjust_fraction(double fraction, bool is_too_high) {
  constexpr double kDecreaseFactor = 0.75;
  constexpr double kIncreaseFactor = 1.25;
  constexpr double kMinFraction = 1.0 / 64;
  return std::clamp(fraction * (is_too_high ? kDecreaseFactor : kIncreaseFactor), kMinFraction,
                    1.0);
}

void update_mean(double& mean, double value, Duration elapsed, Seconds time_constant) {
  mean += (value - mean) * (elapsed / (elapsed + time_constant));
}

std::uint16_t to_fraction(double value) {
  return static_cast<std::uint16_t>((value < kMinFullFraction ? value : 1) * AdmissionLevel::kAll);
}

}  // namespace

void SenderAdmission::update_levels(MonotonicTime now, const AdmissionLevel& level) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(updated_at_, now), 100ms);
  gateway_level_.queue_delay = phone_level_.queue_delay = level.queue_delay;
  // The mean integrates the controller's output, so the queue's delay is the same at any load.
  const double max_fraction =
      kMaxPeakFactor * means_[static_cast<std::size_t>(WorkClass::kNewRequest)].lasting +
      kMaxPeakOffset;
  for (std::size_t index = 0; index < means_.size(); ++index) {
    auto& [recent, lasting] = means_[index];
    const double fraction =
        std::min(max_fraction * level.fractions[index] / AdmissionLevel::kAll, 1.0);
    gateway_level_.fractions[index] = to_fraction(fraction);
    update_mean(recent, fraction, elapsed, kRecentTimeConstant);
    Seconds time_constant = kLastingTimeConstant;
    if (level.queue_delay == 0s && fraction > lasting) time_constant = kIdleTimeConstant;
    if (fraction * kMaxDipFactor < lasting) time_constant = kOnsetTimeConstant;
    update_mean(lasting, fraction, elapsed, time_constant);
  }
}

void SenderAdmission::update_filter(Duration socket_delay) {
  for (std::size_t index = 0; index < means_.size(); ++index) {
    const auto [recent, lasting] = means_[index];
    phone_level_.fractions[index] = to_fraction(lasting);
    worker_level_.fractions[index] =
        to_fraction(std::min(kWorkerFractionFactor * lasting, kMaxDipFactor * recent));
  }

  const Counts counts = std::exchange(counts_, {});
  if (counts.received != 0) is_flooded_ = 2 * counts.authentic < counts.received;
  const double income = kRefusalsPerServed * static_cast<double>(counts.served);
  const double balance = income - static_cast<double>(counts.refused);
  refusal_credit_ += balance - refusal_credit_ / kCreditTickCount;
  refusal_credit_ = std::max(refusal_credit_, 0.0);
  const bool has_backlog = get_input_delay(socket_delay) > kMaxSocketDelay;
  if (has_backlog) refusable_fraction_ /= 2;
  refusable_fraction_ =
      adjust_fraction(refusable_fraction_, has_backlog || refusal_credit_ + balance < 0);
  readable_fraction_ = adjust_fraction(readable_fraction_, has_backlog);

  const double admitted =
      1.0 * worker_level_.get_fraction(WorkClass::kNewRequest) / AdmissionLevel::kAll;
  const auto compute_bucket = [&](double fraction) {
    return compute_request_bucket(to_fraction(std::min(fraction, readable_fraction_)));
  };
  filter_ = {compute_bucket(admitted), compute_bucket(admitted + refusable_fraction_)};
}

}  // namespace sigedge::proxy

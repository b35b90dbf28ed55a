#include "proxy/overload/sender_admission.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace sigedge::proxy {
namespace {

constexpr std::array kRefusableClasses = {WorkClass::kNewRequest, WorkClass::kNewCall,
                                          WorkClass::kExcess};

// The base fraction is steady at this fraction of the controller, or a delay of 135 ms. That queue
// keeps the worker busy while phones follow a change.
constexpr double kNeutralFraction = 1.0 / 3;
// The base's relative change per second, for each factor of 2 from there.
constexpr double kIntegralGain = 0.06;
constexpr double kMinFactor = 1.0 / 256;
// Without a queue, that change grows by this much per second: tenfold takes 0.6 s.
constexpr double kIdleAcceleration = 12;
constexpr double kMinBaseFraction = 0.01;
// Phones follow a change only after a round trip or more, so the response to the queue is weak.
constexpr double kProportionalExponent = 0.35;
// The worker admits more than it announces, for the phones that have an older level.
constexpr double kWorkerFactor = 1.05;

constexpr double kRefusalsPerServed = 0.12;
// For each tick. The saved refusals cover a fall of the level, until phones have heard of it.
constexpr double kUnusedRefusalRetention = 0.985;
// A shorter backlog of the socket is a burst, whose requests the queue takes.
constexpr Duration kMaxSocketDelay = 250ms;
// For each tick.
constexpr double kMinStep = 0.25;
constexpr double kBacklogStep = 0.7;
constexpr double kMaxStep = 1.25;

double get_fraction(const AdmissionLevel& level, WorkClass work_class) {
  return 1.0 * level.get_fraction(work_class) / AdmissionLevel::kAll;
}

std::uint16_t to_fraction(double value) {
  return static_cast<std::uint16_t>(std::min(value, 1.0) * AdmissionLevel::kAll);
}

}  // namespace

void SenderAdmission::update_levels(MonotonicTime now, const AdmissionLevel& level) {
  const Duration elapsed = std::min<Duration>(now - std::exchange(updated_at_, now), 100ms);
  follow_queue(elapsed, level);
  if (link_.get_fraction() == 1) return;
  sender_level_.queue_delay += link_.get_delay();
  for (const WorkClass work_class : kRefusableClasses) {
    sender_level_.set_fraction(work_class, std::min(sender_level_.get_fraction(work_class),
                                                    to_fraction(link_.get_fraction())));
  }
}

void SenderAdmission::follow_queue(Duration elapsed, const AdmissionLevel& level) {
  idle_time_ = level.queue_delay == 0s ? std::min<Duration>(idle_time_ + elapsed, 1s) : 0s;
  if (level == AdmissionLevel{} && base_fraction_ == 1) {
    sender_level_ = level;
    return;
  }
  const double request_factor = get_fraction(level, WorkClass::kNewRequest) / kNeutralFraction;
  const double growth_rate = kIntegralGain * std::log2(std::max(request_factor, kMinFactor)) +
                             kIdleAcceleration * std::chrono::duration<double>(idle_time_).count();
  base_fraction_ *= std::exp(growth_rate * std::chrono::duration<double>(elapsed).count());
  base_fraction_ = std::clamp(base_fraction_, kMinBaseFraction, 1.0);

  sender_level_.queue_delay = level.queue_delay;
  for (const WorkClass work_class : kRefusableClasses) {
    const double factor = get_fraction(level, work_class) / kNeutralFraction;
    sender_level_.set_fraction(
        work_class, to_fraction(base_fraction_ * std::pow(factor, kProportionalExponent)));
  }
}

void SenderAdmission::update_filter(Duration socket_delay) {
  for (const WorkClass work_class : kRefusableClasses) {
    const double fraction = kWorkerFactor * get_fraction(sender_level_, work_class);
    // It has paid for every fragment that the filter passes.
    worker_level_.set_fraction(work_class,
                               fraction == 0 ? 0 : round_up_to_bucket(to_fraction(fraction)));
  }
  const Counts counts = std::exchange(counts_, {});
  if (counts.received != 0) is_flooded_ = 2 * counts.authentic < counts.received;

  const auto refusal_count = static_cast<double>(std::exchange(refusal_count_, 0));
  const auto max_refusal_count = static_cast<double>(max_refusal_count_);
  max_refusal_count_ =
      kMinRefusalCount +
      static_cast<std::size_t>(kRefusalsPerServed * static_cast<double>(counts.served) +
                               kUnusedRefusalRetention *
                                   std::max(max_refusal_count - refusal_count, 0.0));
  const bool has_backlog = get_input_delay(socket_delay) > kMaxSocketDelay;
  const auto apply_step = [](double& fraction, double step) {
    fraction = std::clamp(fraction * std::clamp(step, kMinStep, kMaxStep), kMinFactor, 1.0);
  };
  apply_step(readable_fraction_, has_backlog ? kBacklogStep : kMaxStep);
  apply_step(refusable_fraction_,
             has_backlog ? kBacklogStep * kBacklogStep : max_refusal_count / (refusal_count + 1));

  const double admitted_fraction = get_fraction(worker_level_, WorkClass::kNewRequest);
  const auto compute_bucket = [&](double fraction) {
    return compute_request_bucket(to_fraction(std::min(fraction, readable_fraction_)));
  };
  filter_ = {compute_bucket(admitted_fraction),
             compute_bucket(admitted_fraction + refusable_fraction_)};
}

}  // namespace sigedge::proxy

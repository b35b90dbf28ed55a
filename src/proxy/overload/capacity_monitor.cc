#include "proxy/overload/capacity_monitor.h"

#include <cmath>
#include <utility>

#include "net/clock.h"

namespace sigedge::proxy {
namespace {

// That a proxy receives and sends for a handshake, with those of the stores, and for a refused one.
constexpr std::uint64_t kPacketsPerHandshake = 10;
constexpr std::uint64_t kPacketsPerRefusal = 5;
// A handshake, the first keepalives of three routes, an MTU probe, and their replies.
constexpr double kPacketsPerFlow = kPacketsPerHandshake + 8;
// Refused phones return at the rate that open routes leave, or at this part of the capacity.
constexpr double kRetryUtilization = 0.15;

}  // namespace

CapacityMonitor::CapacityMonitor(const WorkerOptions& options, service::MetricsRegistry& registry)
    : worker_count_(options.worker_count),
      max_packet_rate_(registry.add_gauge(
          "sigedge_packet_capacity",
          "Packets per second at which this proxy was saturated, or 0 if it has not been.")),
      share_percent_(registry.add_gauge("sigedge_route_share_percent",
                                        "The part of its placement that this proxy takes.")),
      admission_percent_(registry.add_gauge(
          "sigedge_route_admission_percent",
          "The probability of admitting a second route, plus that for a third. Under 100, open "
          "third routes are given up, and under 0, second ones.")),
      queue_delay_s_(registry.add_gauge("sigedge_link_queue_delay_seconds",
                                        "For how long three quarters of the phones' keepalives "
                                        "queue on their way to this proxy.")),
      capacity_(RouteCapacity{.weight = options.weight}),
      controller_(options.weight, options.keepalive.interval),
      summed_since_(net::read_monotonic_time()) {}

void CapacityMonitor::add_worker_sample(MonotonicTime now, const LoadSample& sample) {
  const std::scoped_lock lock(mutex_);
  sum_.packet_count += sample.packet_count;
  sum_.opening_packet_count += sample.opening_packet_count;
  sum_.segment_count += sample.segment_count;
  sum_.lost_segment_count += sample.lost_segment_count;
  for (const auto delay : {&LoadSample::trunk_delay, &LoadSample::keepalive_delay}) {
    if (!(sum_.*delay) || (sample.*delay && sample.*delay < sum_.*delay))
      sum_.*delay = sample.*delay;
  }
  sum_.is_worker_overloaded |= sample.is_worker_overloaded;
  if (++sample_count_ < worker_count_ ||
      now - summed_since_ < CapacityController::kSampleInterval / 2) {
    return;
  }
  sample_count_ = 0;
  controller_.add_sample(now - std::exchange(summed_since_, now), std::exchange(sum_, {}));
  const RouteCapacity capacity = controller_.get_capacity();
  capacity_ = capacity;
  queue_delay_s_.set_value(controller_.get_keepalive_delay() / 1.0s);
  max_packet_rate_.set_value(std::lround(controller_.get_max_packet_rate()));
  share_percent_.set_value(100 * capacity.share / RouteCapacity::kFullShare);
  admission_percent_.set_value(100 * capacity.admission / RouteCapacity::kAllSecondRoutes);
}

bool CapacityMonitor::admit_handshake() {
  const std::scoped_lock lock(mutex_);
  handshake_credit_ += controller_.get_handshake_probability();
  const bool is_admitted = handshake_credit_ >= 1;
  if (is_admitted) handshake_credit_ -= 1;
  const std::uint64_t packet_count = is_admitted ? kPacketsPerHandshake : kPacketsPerRefusal;
  sum_.packet_count += packet_count;
  sum_.opening_packet_count += packet_count;
  return is_admitted;
}

Duration CapacityMonitor::get_handshake_interval() {
  const std::scoped_lock lock(mutex_);
  if (controller_.get_max_packet_rate() == 0) return {};
  const double packet_rate =
      std::max(kRetryUtilization * controller_.get_max_packet_rate(),
               1.0 * capacity_.load().route_rate * CapacityController::kPacketsPerRoute);
  return std::chrono::ceil<Duration>(1.0s * kPacketsPerFlow / packet_rate);
}

}  // namespace sigedge::proxy

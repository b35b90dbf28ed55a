#pragma once

#include <atomic>
#include <mutex>

#include "proxy/overload/capacity_controller.h"
#include "proxy/worker_types.h"
#include "service/metrics.h"

namespace sigedge::proxy {

// Sums what the threads of a proxy count, and runs its CapacityController. Thread-safe.
class CapacityMonitor {
 public:
  CapacityMonitor(const WorkerOptions& options, service::MetricsRegistry& registry);

  // Each worker calls it every CapacityController::kSampleInterval.
  void add_worker_sample(MonotonicTime now, const LoadSample& sample);
  // Counts the packets of a handshake, and returns whether the capacity allows it.
  bool admit_handshake();
  // Returns the time between handshakes for which the capacity has room, or 0 if it is unknown.
  Duration get_handshake_interval();

  [[nodiscard]] RouteCapacity get_capacity() const { return capacity_; }

 private:
  const std::size_t worker_count_;
  service::Gauge& max_packet_rate_;
  service::Gauge& share_percent_;
  service::Gauge& admission_percent_;
  service::Gauge& queue_delay_s_;
  std::atomic<RouteCapacity> capacity_;

  std::mutex mutex_;  // Guards the members below.
  CapacityController controller_;
  LoadSample sum_;
  std::size_t sample_count_ = 0;
  MonotonicTime summed_since_;
  double handshake_credit_ = 0;
};

}  // namespace sigedge::proxy

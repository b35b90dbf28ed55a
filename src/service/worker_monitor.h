#pragma once

#include <ctime>
#include <vector>

#include "net/event_loop.h"
#include "service/metrics.h"

namespace sigedge::service {

inline constexpr std::string_view kWorkerUsageMetric = "sigedge_worker_usage_cores";
inline constexpr std::string_view kWorkerCapacityMetric = "sigedge_worker_capacity_cores";

// Exports how much CPU time a node's worker threads use, and how much they could.
class WorkerMonitor {
 public:
  WorkerMonitor(net::EventLoop& loop, MetricsRegistry& metrics, double cpu_share);

  // Each worker calls it once, on its own thread.
  void add_current_thread();

 private:
  struct Worker {
    clockid_t cpu_clock = 0;
    double cpu_time_s = 0;  // At the latest sample.
  };

  void sample_usage();

  net::EventLoop& loop_;
  double cpu_count_;
  Gauge& worker_count_;
  Gauge& usage_;
  Gauge& capacity_;
  std::vector<Worker> workers_;
  MonotonicTime sampled_at_ = net::read_monotonic_time();
  net::Timer timer_{loop_, [this] { sample_usage(); }};
};

}  // namespace sigedge::service

#include "service/worker_monitor.h"

#include <pthread.h>

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/check.h"
#include "service/cpu_count.h"

namespace sigedge::service {

WorkerMonitor::WorkerMonitor(net::EventLoop& loop, MetricsRegistry& metrics, double cpu_share)
    : loop_(loop),
      cpu_count_(count_usable_cpus() * cpu_share),
      worker_count_(metrics.add_gauge("sigedge_workers", "Worker threads.")),
      usage_(metrics.add_gauge(kWorkerUsageMetric, "Cores that the workers used recently.")),
      capacity_(metrics.add_gauge(kWorkerCapacityMetric, "Cores that the workers can use.")) {
  timer_.start_periodic(1s);
}

void WorkerMonitor::add_current_thread() {
  Worker worker;
  SIGEDGE_CHECK(pthread_getcpuclockid(pthread_self(), &worker.cpu_clock) == 0);
  loop_.post([this, worker] {
    workers_.push_back(worker);
    worker_count_.set_value(workers_.size());
    capacity_.set_value(std::min(static_cast<double>(workers_.size()), cpu_count_));
  });
}

void WorkerMonitor::sample_usage() {
  constexpr double kTimeConstantS = 10;
  double used_time_s = 0;
  for (Worker& worker : workers_) {
    timespec time{};
    if (clock_gettime(worker.cpu_clock, &time) != 0) continue;  // The thread has exited.
    const double cpu_time_s = (time.tv_sec * 1s + std::chrono::nanoseconds(time.tv_nsec)) / 1.0s;
    used_time_s += cpu_time_s - std::exchange(worker.cpu_time_s, cpu_time_s);
  }
  const MonotonicTime now = net::read_monotonic_time();
  const double elapsed_s = std::max<Duration>(now - std::exchange(sampled_at_, now), 1us) / 1.0s;
  const double weight = 1 - std::exp(-elapsed_s / kTimeConstantS);
  usage_.set_value(std::lerp(usage_.get_value(), used_time_s / elapsed_s, weight));
}

}  // namespace sigedge::service

#include "proxy/thread_load_meter.h"

#include <algorithm>
#include <ctime>
#include <utility>

namespace sigedge::proxy {
namespace {

constexpr double kLoadSmoothing = 0.2;

Duration read_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec / 1000);
}

}  // namespace

double ThreadLoadMeter::sample_load(MonotonicTime now) {
  cpu_time_ = read_thread_cpu_time();
  const Duration previous_time = std::exchange(runnable_time_, cpu_time_ + read_wait_time());
  const Duration interval = std::max<Duration>(now - std::exchange(sampled_at_, now), 1us);
  const double sample = std::clamp(1.0 * (runnable_time_ - previous_time) / interval, 0.0, 1.0);
  load_ += kLoadSmoothing * (sample - load_);
  return load_;
}

Duration ThreadLoadMeter::read_wait_time() {
  std::int64_t cpu_time_ns = 0;
  std::int64_t wait_time_ns = 0;
  scheduler_statistics_.seekg(0) >> cpu_time_ns >> wait_time_ns;
  return Duration(wait_time_ns / 1000);
}

}  // namespace sigedge::proxy

#include "load/faults/cpu_limiter.h"

#include <sched.h>

#include <algorithm>
#include <csignal>
#include <ctime>
#include <optional>

#include "net/clock.h"

namespace sigedge::load {
namespace {

// Stopping and continuing all threads of a proxy costs it about a tenth of this.
constexpr Duration kCpuQuota = 1ms;

// Returns nothing once the process has been reaped.
std::optional<Duration> read_cpu_time(pid_t pid) {
  clockid_t clock_id = 0;
  timespec time{};
  if (clock_getcpuclockid(pid, &clock_id) != 0 || clock_gettime(clock_id, &time) != 0) {
    return std::nullopt;
  }
  return std::chrono::floor<Duration>(time.tv_sec * 1s + time.tv_nsec * 1ns);
}

void raise_thread_priority() {
  // Without the privilege for this, signals are later, and the process is stopped for longer at a
  // time.
  const sched_param priority{.sched_priority = 1};
  sched_setscheduler(0, SCHED_FIFO, &priority);
}

// Waking each of a core node's 20 processes takes a part of the quota, so it is longer.
void limit_running_time(const std::stop_token& stop_token, pid_t group, Duration period) {
  constexpr int kQuotaFactor = 5;
  raise_thread_priority();
  while (!stop_token.stop_requested() && kill(group, SIGSTOP) == 0) {
    std::this_thread::sleep_for(kQuotaFactor * (period - kCpuQuota));
    kill(group, SIGCONT);
    std::this_thread::sleep_for(kQuotaFactor * kCpuQuota);
  }
}

// The process gets kCpuQuota in each period. An excess, because several threads ran or the signal
// was late, is deducted from the next periods. It keeps one unused quota, because it may have
// waited for a core.
void limit_cpu_time(const std::stop_token& stop_token, pid_t pid, Duration period) {
  raise_thread_priority();
  std::optional<Duration> cpu_time = read_cpu_time(pid);
  Duration allowed_cpu_time = cpu_time.value_or(0s);
  for (; cpu_time && !stop_token.stop_requested(); cpu_time = read_cpu_time(pid)) {
    const MonotonicTime period_end = net::read_monotonic_time() + period;
    allowed_cpu_time = std::min(allowed_cpu_time, *cpu_time + kCpuQuota) + kCpuQuota;
    if (allowed_cpu_time > *cpu_time) {
      kill(pid, SIGCONT);
      std::this_thread::sleep_for(allowed_cpu_time - *cpu_time);
      kill(pid, SIGSTOP);
    }
    std::this_thread::sleep_for(period_end - net::read_monotonic_time());
  }
  if (cpu_time) kill(pid, SIGCONT);
}

}  // namespace

CpuLimiter::CpuLimiter(pid_t pid, double core_fraction)
    : thread_(pid < 0 ? limit_running_time : limit_cpu_time, pid,
              std::chrono::ceil<Duration>(kCpuQuota / core_fraction)) {}

}  // namespace sigedge::load

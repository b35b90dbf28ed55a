#include "load/run/interruption.h"

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <thread>

#include "net/clock.h"

namespace sigedge::load {
namespace {

constexpr Duration kConditionPollInterval = 10ms;

std::atomic<bool> has_received_signal = false;

}  // namespace

void install_interruption_handler() {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    std::signal(signal_number, [](int) { has_received_signal = true; });
  }
}

bool is_interrupted() { return has_received_signal; }

Result<> wait_until(const std::function<Result<bool>()>& condition) {
  while (!is_interrupted()) {
    const Result<bool> is_satisfied = condition();
    if (!is_satisfied) return is_satisfied.error();
    if (*is_satisfied) return {};
    std::this_thread::sleep_for(kConditionPollInterval);
  }
  return Error{"the run was interrupted"};
}

bool sleep_until(MonotonicTime time, const std::stop_token& stop_token) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, time - net::read_monotonic_time(),
                                         [] { return false; });
  return !stop_token.stop_requested();
}

}  // namespace sigedge::load

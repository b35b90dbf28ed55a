#include "cluster/operations/polling.h"

#include <algorithm>
#include <thread>

#include "net/clock.h"

namespace sigedge::cluster {

Result<> poll_until_success(const std::function<Result<>()>& attempt, Duration timeout,
                            const std::function<bool()>& is_cancelled) {
  const MonotonicTime start_time = net::read_monotonic_time();
  while (true) {
    Result<> result = attempt();
    if (result || (is_cancelled && is_cancelled())) return result;
    const Duration elapsed = net::read_monotonic_time() - start_time;
    if (elapsed >= timeout) {
      return make_error("timeout of {} s elapsed: {}", timeout / 1.0s, result.error().message);
    }
    // Polling adds at most a tenth to the wait.
    std::this_thread::sleep_for(std::clamp<Duration>(elapsed / 10, 5ms, 500ms));
  }
}

}  // namespace sigedge::cluster

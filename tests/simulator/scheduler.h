#pragma once

#include <fmt/core.h>

#include <functional>
#include <map>
#include <utility>

#include "base/time.h"
#include "simulator/checks/violation.h"

namespace sigedge::simulator {

using Task = std::function<void()>;

// The event queue. Simulated time counts from 0, and tasks with equal times run in FIFO order.
class Scheduler {
 public:
  explicit Scheduler(bool is_tracing) : is_tracing_(is_tracing) {}

  void schedule_task(Duration delay, Task task) { tasks_.emplace(time_ + delay, std::move(task)); }

  void run_for(Duration duration) {
    const Duration end = time_ + duration;
    for (int task_count = 0; !tasks_.empty() && tasks_.begin()->first <= end; ++task_count) {
      const auto entry = tasks_.extract(tasks_.begin());
      if (std::exchange(time_, entry.key()) != entry.key()) task_count = 0;
      if (task_count == kMaxSimultaneousTaskCount) {
        throw Violation("busy loop", "{} tasks ran without advancing the time", task_count);
      }
      entry.mapped()();
    }
    time_ = end;
  }

  [[nodiscard]] Duration get_time() const { return time_; }
  [[nodiscard]] bool is_tracing() const { return is_tracing_; }

  template <typename... Arguments>
  void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) const {
    if (!is_tracing_) return;
    fmt::print("{:9.4f} {}\n", time_ / 1.0s,
               fmt::format(format, std::forward<Arguments>(arguments)...));
  }

 private:
  static constexpr int kMaxSimultaneousTaskCount = 100'000;

  bool is_tracing_;
  Duration time_{};
  std::multimap<Duration, Task> tasks_;
};

}  // namespace sigedge::simulator

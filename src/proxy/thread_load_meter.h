#pragma once

#include <fstream>

#include "base/time.h"

namespace sigedge::proxy {

// Measures the share of time in which a thread runs or waits for a core. CPU time alone would make
// a worker look less busy when its machine is short of cores (journal/0070-handshake-admission.md).
// Only the measured thread may construct and use it.
class ThreadLoadMeter {
 public:
  // Returns a moving average, from 0 to 1, of the load between successive calls.
  double sample_load(MonotonicTime now);
  // As of the latest sample.
  [[nodiscard]] Duration get_cpu_time() const { return cpu_time_; }

 private:
  Duration read_wait_time();

  std::ifstream scheduler_statistics_{"/proc/thread-self/schedstat"};
  MonotonicTime sampled_at_;
  Duration cpu_time_{};
  Duration runnable_time_{};
  double load_ = 0;
};

}  // namespace sigedge::proxy

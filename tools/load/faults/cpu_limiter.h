#pragma once

#include <sys/types.h>

#include <thread>

namespace sigedge::load {

// Limits the CPU time of a process for as long as it exists. It stops the process after each
// millisecond that it has run, which, unlike a cgroup, needs no privileges.
class CpuLimiter {
 public:
  // `core_fraction` is the share of one core for all threads together, below 1. The process may
  // exit at any time. Nothing else may stop it before the limiter is destroyed.
  // A negative `pid` names a process group, all of which runs for that share of the time.
  CpuLimiter(pid_t pid, double core_fraction);

 private:
  std::jthread thread_;
};

}  // namespace sigedge::load

#pragma once

#include <algorithm>

#include "crypto/system_random.h"

namespace sigedge::net {

// Exponential backoff with jitter.
class Backoff {
 public:
  Backoff(Duration initial_delay, Duration max_delay)
      : initial_delay_(initial_delay), max_delay_(max_delay), delay_(initial_delay) {}

  Duration get_next_delay() {
    const Duration jittered_delay = get_system_random().generate_duration(delay_ / 2, delay_);
    delay_ = std::min(delay_ * 2, max_delay_);
    return jittered_delay;
  }

  void reset() { delay_ = initial_delay_; }

 private:
  Duration initial_delay_;
  Duration max_delay_;
  Duration delay_;
};

}  // namespace sigedge::net

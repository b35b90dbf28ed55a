#pragma once

#include <algorithm>

#include "base/time.h"

namespace sigedge {

// Derives the retransmission timeout from round-trip samples. An idle phone has one sample per
// route and keepalive interval, so TCP's estimator would take minutes to forget a slow reply. This
// one drops to a lower sample at once, and rises gradually.
class RttEstimator {
 public:
  static constexpr Duration kMaxTimeout = 1s;

  void add_sample(Duration rtt) {
    estimate_ = std::max(1us, has_estimate() ? std::min(rtt, (3 * estimate_ + rtt) / 4) : rtt);
  }

  [[nodiscard]] bool has_estimate() const { return estimate_ != Duration::zero(); }

  // Returns the timeout, doubled `backoff_count` times. The cap keeps a takeover within 5 s.
  [[nodiscard]] Duration get_timeout(int backoff_count) const {
    const Duration base = has_estimate() ? estimate_ * 3 / 2 + kJitterMargin : kInitialTimeout;
    return std::min(base * (1 << std::min(backoff_count, 4)), kMaxTimeout);
  }

 private:
  static constexpr Duration kInitialTimeout = 250ms;
  // Covers the core's delayed TCP acknowledgement (40 ms), a store read and scheduling delay.
  static constexpr Duration kJitterMargin = 80ms;

  Duration estimate_{};
};

}  // namespace sigedge

#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "protocol/timing.h"

namespace sigedge {

// Derives the retransmission timeout from round-trip samples. An idle phone has one sample per
// route and keepalive interval, so TCP's estimator would take minutes to forget a slow reply. This
// one drops to a lower sample at once, and rises gradually.
class RttEstimator {
 public:
  void add_sample(Duration rtt) {
    latest_sample_ = std::clamp<Duration>(rtt, 1us, kMaxSample);
    estimate_ = has_estimate() ? std::min(latest_sample_, (3 * estimate_ + latest_sample_) / 4)
                               : latest_sample_;
  }

  [[nodiscard]] bool has_estimate() const { return estimate_ != Duration::zero(); }
  [[nodiscard]] Duration get_latest_sample() const { return latest_sample_; }

  // Returns the timeout, doubled `backoff_count` times. The cap keeps a takeover within 5 s.
  [[nodiscard]] Duration get_timeout(int backoff_count) const {
    const Duration base = has_estimate() ? estimate_ * 3 / 2 + kJitterMargin : kInitialTimeout;
    return std::min(base * (1 << std::min(backoff_count, 4)), timing::kMaxRetransmissionTimeout);
  }

 private:
  using CompactDuration = std::chrono::duration<std::int32_t, std::micro>;

  static constexpr Duration kInitialTimeout = 250ms;
  // Covers the core's delayed TCP acknowledgement (40 ms), a store read and scheduling delay.
  static constexpr Duration kJitterMargin = 80ms;
  static constexpr Duration kMaxSample = 4s;

  CompactDuration estimate_{};
  CompactDuration latest_sample_{};
};

}  // namespace sigedge

#pragma once

#include <algorithm>

#include "base/time.h"

namespace sigedge::gateway {

// Limits a gateway's retransmissions to a fraction of its acknowledged messages, so that they
// cannot keep a congested path congested (journal/0015-congestion.md).
class RetransmissionBudget {
 public:
  void count_acknowledgement() { token_count_ += kTokensPerAcknowledgement; }

  // Each further timeout of a message halves the part of the budget that it may use. Messages for
  // unreachable phones therefore leave enough for a takeover, which needs one retransmission.
  [[nodiscard]] bool try_acquire(MonotonicTime now, int previous_timeout_count) {
    token_count_ = std::min(kCapacity, token_count_ + kTokensPerSecond * (now - refilled_at_) / 1s);
    refilled_at_ = now;
    const double reserve = kCapacity - kCapacity / (1 << std::min(previous_timeout_count, 8));
    if (token_count_ < reserve + 1) return false;
    --token_count_;
    return true;
  }

 private:
  // Exceeds what a saturated worker has in flight through one proxy when that proxy fails.
  static constexpr double kCapacity = 32'768;
  // Half of all messages need one retransmission while one of two proxies cannot reach phones.
  static constexpr double kTokensPerAcknowledgement = 0.7;
  static constexpr double kTokensPerSecond = 500;

  double token_count_ = kCapacity;
  MonotonicTime refilled_at_;
};

}  // namespace sigedge::gateway

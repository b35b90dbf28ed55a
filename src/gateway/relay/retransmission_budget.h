#pragma once

#include <algorithm>

#include "base/fair_pool.h"
#include "base/time.h"

namespace sigedge::gateway {

// Limits a gateway's retransmissions to a fraction of its acknowledged messages, so that they
// cannot keep a congested path congested (journal/0015-congestion.md).
class RetransmissionBudget {
 public:
  // What it allows without acknowledgements. The burst exceeds what a saturated worker has in
  // flight through one proxy when that proxy fails.
  static constexpr RateLimit kDefaultLimit{.rate_per_s = 500, .burst = 32'768};

  explicit RetransmissionBudget(RateLimit limit = kDefaultLimit)
      : capacity_(limit.burst), tokens_(limit, std::min(capacity_, kMaxShare)) {}

  void count_acknowledgement() {
    earned_tenths_ += kTenthsPerAcknowledgement;
    tokens_.add_tokens(earned_tenths_ / 10);
    earned_tenths_ %= 10;
  }

  // The share limits a few unreachable phones with many messages. For many such phones, each
  // further timeout of a message halves the part of the budget that it may use, which leaves enough
  // for a takeover's single retransmission. Overdue messages, which have been postponed, must not
  // take every new token from those that can still meet the bound of P2.
  [[nodiscard]] bool try_acquire(MonotonicTime now, IdentityHash identity,
                                 int previous_timeout_count, bool is_overdue = false) {
    const std::size_t reserve =
        std::max(capacity_ - (capacity_ >> std::min(previous_timeout_count, 8)),
                 is_overdue ? capacity_ / 16 : 0);
    return tokens_.count_available_tokens(now) > reserve && tokens_.try_acquire(now, identity);
  }

 private:
  // What a PBX is sent in 4 s at 500 messages/s.
  static constexpr std::size_t kMaxShare = 2048;
  // Half of all messages need one retransmission while one of two proxies cannot reach phones.
  static constexpr std::size_t kTenthsPerAcknowledgement = 7;

  std::size_t capacity_;
  FairRateLimiter tokens_;
  std::size_t earned_tenths_ = 0;  // Of a token.
};

}  // namespace sigedge::gateway

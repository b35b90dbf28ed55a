#pragma once

#include <cstddef>
#include <cstdint>
#include <tuple>
#include <vector>

#include "base/fair_pool.h"
#include "base/rate_limiter.h"

namespace sigedge::gateway {

// Selects the TCP connection to a core node for a request. A slow core's backlog collects in its
// receive buffers, where nothing can overtake it. An identity may therefore have only a few
// unanswered requests on the common connections, and its others use an overflow connection
// (journal/0141-core-pool.md).
class ConnectionSelector {
 public:
  explicit ConnectionSelector(std::size_t common_count)
      : common_count_(common_count), overflow_count_(common_count / 2), windows_(kWindowCount) {}

  [[nodiscard]] std::size_t get_connection_count() const { return common_count_ + overflow_count_; }
  [[nodiscard]] bool is_common(std::size_t index) const { return index < common_count_; }

  // Returns an index below get_connection_count().
  std::size_t select_connection(MonotonicTime now, IdentityHash identity, std::size_t call_id_hash,
                                std::size_t size, bool awaits_response) {
    const auto token_count = static_cast<std::int64_t>(1 + size / kBytesPerToken);
    if (overflow_count_ == 0 || get_window(identity).try_acquire(
                                    now, awaits_response ? kWindowLimit : kAckLimit, token_count)) {
      return call_id_hash % common_count_;
    }
    return select_overflow_connection(identity);
  }

  [[nodiscard]] std::size_t select_overflow_connection(IdentityHash identity) const {
    if (overflow_count_ == 0) return 0;
    return common_count_ + static_cast<std::uint64_t>(identity) / kWindowCount % overflow_count_;
  }

  // Call it for the first response to a request that used a common connection.
  void record_response(MonotonicTime now, IdentityHash identity, Duration response_time) {
    if (response_time > kMaxResponseTime) return;
    std::ignore = get_window(identity).try_acquire(now, kWindowLimit, -1);
  }

 private:
  // The rate replaces the tokens of requests whose response is lost or passes another worker.
  static constexpr RateLimit kWindowLimit{.rate_per_s = 20, .burst = 24};
  // A later response returns no token. The rate would otherwise grow the window without bound.
  static constexpr Duration kMaxResponseTime = 100ms;
  // No response returns the token of an ACK, so ACKs may use only a part of the window.
  static constexpr RateLimit kAckLimit{.rate_per_s = kWindowLimit.rate_per_s, .burst = 8};
  // A core can also be limited by bytes. A response returns only one token of a larger request.
  static constexpr std::size_t kBytesPerToken = 4096;
  // Identities that collide share a window. That costs less than a table with expiry.
  static constexpr std::size_t kWindowCount = 65'536;

  RateLimiter& get_window(IdentityHash identity) {
    return windows_[static_cast<std::uint64_t>(identity) % kWindowCount];
  }

  std::size_t common_count_;
  std::size_t overflow_count_;
  std::vector<RateLimiter> windows_;
};

}  // namespace sigedge::gateway

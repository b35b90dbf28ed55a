// The share per identity of everything that phones have in common. docs/fairness.md lists the uses.
#pragma once

#include <cstdint>
#include <deque>
#include <string_view>

#include "base/flat_map.h"
#include "base/rate_limiter.h"
#include "base/time.h"

namespace sigedge {

// Stands for a certificate identity, and so for all of its devices and flows, within one process.
// Its value differs between processes, so nothing may send it or order by it.
enum class IdentityHash : std::uint64_t {};

IdentityHash hash_identity(std::string_view identity);

// Both fields have the unit of the pool: bytes, slots or tokens.
struct ShareLimits {
  std::size_t capacity = 0;
  std::size_t max_share = capacity / 8;
};

// Returns limits.max_share, halved for each eighth of the capacity that `other_usage` is.
std::size_t compute_share(ShareLimits limits, std::size_t other_usage);

// Accounts for a bounded resource. An identity may hold `max_share`, halved for each eighth of the
// capacity that the others hold. One that holds nothing may acquire any amount that is free. Heavy
// users therefore limit each other long before they exclude a light one: with small amounts, it
// takes 32 * capacity / max_share identities to fill the pool. Not thread-safe.
class FairPool {
 public:
  explicit FairPool(ShareLimits limits) : limits_(limits) {}

  [[nodiscard]] bool try_acquire(IdentityHash identity, std::size_t amount = 1);
  // Requires that `identity` holds at least `amount`.
  void release(IdentityHash identity, std::size_t amount = 1);
  // Moves all that `source` holds to `destination`, even beyond its share.
  void transfer_usage(IdentityHash source, IdentityHash destination);

  void prefetch_usage(IdentityHash identity) const { usage_by_identity_.prefetch_entry(identity); }
  [[nodiscard]] std::size_t get_usage(IdentityHash identity) const;
  [[nodiscard]] std::size_t get_total_usage() const { return total_usage_; }

 private:
  ShareLimits limits_;
  std::size_t total_usage_ = 0;
  FlatMap<IdentityHash, std::size_t> usage_by_identity_;  // No value is 0.
};

// A FairPool that is released in the order of acquisition, such as a stream's send buffer.
class FifoFairPool {
 public:
  explicit FifoFairPool(ShareLimits limits) : pool_(limits) {}

  [[nodiscard]] bool try_acquire(IdentityHash identity, std::size_t amount = 1);
  // Releases `amount`, or everything if less is held.
  void release_oldest(std::size_t amount);

  [[nodiscard]] std::size_t get_usage(IdentityHash identity) const {
    return pool_.get_usage(identity);
  }
  [[nodiscard]] std::size_t get_total_usage() const { return pool_.get_total_usage(); }

 private:
  struct Acquisition {
    IdentityHash identity;
    std::size_t amount;
  };

  FairPool pool_;
  std::deque<Acquisition> acquisitions_;
};

// A token bucket whose spent tokens count against an identity's share until they are refilled.
class FairRateLimiter {
 public:
  // `max_share` is a part of limit.burst.
  FairRateLimiter(RateLimit limit, std::size_t max_share)
      : limit_(limit), spent_tokens_({static_cast<std::size_t>(limit.burst), max_share}) {}

  [[nodiscard]] bool try_acquire(MonotonicTime now, IdentityHash identity,
                                 std::size_t token_count = 1);
  // Refills tokens ahead of the rate.
  void add_tokens(std::size_t token_count) { spent_tokens_.release_oldest(token_count); }
  [[nodiscard]] std::size_t count_available_tokens(MonotonicTime now);

 private:
  void refill_tokens(MonotonicTime now);

  RateLimit limit_;
  FifoFairPool spent_tokens_;
  std::chrono::nanoseconds refilled_at_{};
};

}  // namespace sigedge

#pragma once

#include <vector>

#include "base/random_source.h"
#include "base/rate_limiter.h"
#include "crypto/hash.h"

namespace sigedge::proxy {

// One rate limit for each of any number of keys, in fixed memory. Colliding keys share a limiter.
// The hash is keyed, so nobody can choose a collision, and collisions differ between proxies.
class KeyedRateLimiter {
 public:
  KeyedRateLimiter(RateLimit limit, RandomSource& random) : limit_(limit) {
    random.fill_bytes(hash_key_.get_mutable_bytes());
  }

  [[nodiscard]] bool try_acquire(MonotonicTime now, ByteView key) {
    const Digest digest = compute_hmac(hash_key_, {key});
    return limiters_[ByteReader(digest).read_u32() % kLimiterCount].try_acquire(now, limit_);
  }

 private:
  static constexpr std::size_t kLimiterCount = 8192;

  RateLimit limit_;
  SecretKey hash_key_;
  std::vector<RateLimiter> limiters_ = std::vector<RateLimiter>(kLimiterCount);
};

}  // namespace sigedge::proxy

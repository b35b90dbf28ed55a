#pragma once

#include <algorithm>

#include "base/time.h"

namespace sigedge::store {

// A busy store commits at the multiples of this in its cluster time, and its clients hold their
// writes until just before (journal/1481-one-store-client.md).
inline constexpr Duration kCommitInterval = 40ms;

// Returns the first time after `now` at which a clock that is `offset` ahead shows such a multiple.
inline MonotonicTime get_next_commit_time(MonotonicTime now, Duration offset) {
  return now + kCommitInterval - (now.time_since_epoch() + offset) % kCommitInterval;
}

// Decides whether writes are frequent enough to wait for each other.
class WriteRate {
 public:
  // Returns whether writes have recently been less than kCommitInterval apart on average.
  bool add_write(MonotonicTime now) {
    busy_until_ = std::clamp(busy_until_, now - kMaxBurst, now + kMaxBurst) + kCommitInterval;
    return busy_until_ > now;
  }

 private:
  static constexpr Duration kMaxBurst = 4 * kCommitInterval;

  MonotonicTime busy_until_;
};

}  // namespace sigedge::store

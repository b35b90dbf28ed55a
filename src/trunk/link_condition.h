#pragma once

#include <utility>

#include "net/tcp.h"

namespace sigedge::trunk {

// Whether a connection has recently met losses, and no queue since. Only then does it use the
// host's congestion control: BBR keeps its rate despite losses, but its pacing timers double the
// CPU time of a fast connection (journal/1461-pacing-timers.md), and behind other traffic's queue
// it sends only a few segments per round trip (journal/1720-a-proxys-own-link.md).
class LinkCondition {
 public:
  // Returns whether is_congested() has changed.
  bool add_sample(MonotonicTime now, const net::SegmentCounts& counts) {
    const net::SegmentCounts previous = std::exchange(counts_, counts);
    const std::uint32_t segment_count =
        counts.sent_count - previous.sent_count + counts.received_count - previous.received_count;
    if (counts.queue_delay > kMaxQueueDelay) {
      congested_until_ = now;
    } else if (counts.lost_count - previous.lost_count > kMaxLossRate * segment_count) {
      congested_until_ = now + kHoldTime;
    }
    return std::exchange(is_congested_, now < congested_until_) != (now < congested_until_);
  }
  [[nodiscard]] bool is_congested() const { return is_congested_; }

 private:
  static constexpr double kMaxLossRate = 0.03;      // Reordering alone can look like 1%.
  static constexpr Duration kMaxQueueDelay = 80ms;  // A delayed ACK can add half of it.
  static constexpr Duration kHoldTime = 30s;

  net::SegmentCounts counts_;
  MonotonicTime congested_until_;
  bool is_congested_ = false;
};

}  // namespace sigedge::trunk

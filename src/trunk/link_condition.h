#pragma once

#include <utility>

#include "net/tcp.h"

namespace sigedge::trunk {

// Whether a connection has recently met losses or a queue. Only then does it use the host's
// congestion control: BBR keeps its rate on such a link, but its pacing timers double the CPU time
// of a fast connection (journal/1461-pacing-timers.md).
class LinkCondition {
 public:
  // Returns whether is_congested() has changed.
  bool add_sample(MonotonicTime now, const net::SegmentCounts& counts) {
    const net::SegmentCounts previous = std::exchange(counts_, counts);
    const std::uint32_t segment_count =
        counts.sent_count - previous.sent_count + counts.received_count - previous.received_count;
    if (counts.lost_count - previous.lost_count > kMaxLossRate * segment_count ||
        counts.queue_delay > kMaxQueueDelay) {
      congested_until_ = now + kHoldTime;
    }
    return std::exchange(is_congested_, now < congested_until_) != (now < congested_until_);
  }
  [[nodiscard]] bool is_congested() const { return is_congested_; }

 private:
  static constexpr double kMaxLossRate = 0.03;      // Reordering alone can look like 1%.
  static constexpr Duration kMaxQueueDelay = 40ms;  // A delayed ACK can add as much.
  static constexpr Duration kHoldTime = 30s;

  net::SegmentCounts counts_;
  MonotonicTime congested_until_;
  bool is_congested_ = false;
};

}  // namespace sigedge::trunk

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
  // Returns whether is_congested() or get_send_buffer_size() has changed.
  bool add_sample(MonotonicTime now, const net::SegmentCounts& counts) {
    const net::SegmentCounts previous = std::exchange(counts_, counts);
    const std::uint32_t segment_count =
        counts.sent_count - previous.sent_count + counts.received_count - previous.received_count;
    if (counts.queue_delay > kMaxQueueDelay) {
      congested_until_ = now;
      queued_until_ = now + kQueueHoldTime;
    } else if (counts.lost_count - previous.lost_count > kMaxLossRate * segment_count) {
      congested_until_ = now + kHoldTime;
    }
    const bool had_queue = std::exchange(has_queue_, now < queued_until_);
    const bool was_congested = std::exchange(is_congested_, now < congested_until_);
    return has_queue_ != had_queue || is_congested_ != was_congested;
  }
  [[nodiscard]] bool is_congested() const { return is_congested_; }
  // Reno would fill a long queue, in which frames cannot expire and admission levels wait too
  // (journal/1706-reno-behind-a-queue.md).
  [[nodiscard]] int get_send_buffer_size() const { return has_queue_ ? 64 << 10 : 2 << 20; }

 private:
  static constexpr double kMaxLossRate = 0.03;      // Reordering alone can look like 1%.
  static constexpr Duration kMaxQueueDelay = 80ms;  // A delayed ACK can add half of it.
  static constexpr Duration kHoldTime = 30s;
  static constexpr Duration kQueueHoldTime = 1s;

  net::SegmentCounts counts_;
  MonotonicTime congested_until_;
  MonotonicTime queued_until_;
  bool is_congested_ = false;
  bool has_queue_ = false;
};

}  // namespace sigedge::trunk

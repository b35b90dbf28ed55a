#pragma once

#include <algorithm>
#include <optional>

#include "base/time.h"

namespace sigedge::sip_transport {

// Measures how long messages wait in the send queue of a connection's peer, which neither the link
// nor the receiver shows (journal/1704-the-cores-send-queue.md). A sender with a backlog fills
// every segment, and its pongs (RFC 5626) wait behind that backlog. Both are required, so a peer
// that is merely slow to read has no delay. It performs no I/O and reads no clock.
class PeerBacklogMeter {
 public:
  // Returns whether to send a ping. The first one only shows that the peer answers them.
  [[nodiscard]] bool record_segments(MonotonicTime now, bool are_full) {
    if (are_full) {
      if (!has_backlog(now)) backlog_started_at_ = now;
      full_segments_at_ = now;
    }
    if (ping_sent_at_ || (round_trip_time_ && !are_full)) return false;
    ping_sent_at_ = now;
    return true;
  }
  void record_pong(MonotonicTime now) {
    if (ping_sent_at_) round_trip_time_ = now - *ping_sent_at_;
    ping_sent_at_.reset();
  }

  // Returns 0 for a peer that has never answered a ping.
  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    if (!round_trip_time_ || !has_backlog(now)) return 0s;
    return std::min(std::max(*round_trip_time_, now - ping_sent_at_.value_or(now)),
                    now - backlog_started_at_);
  }

 private:
  // It covers one retransmission timeout of the peer's TCP.
  static constexpr Duration kMaxGap = 400ms;

  [[nodiscard]] bool has_backlog(MonotonicTime now) const {
    return now < full_segments_at_ + kMaxGap;
  }

  MonotonicTime backlog_started_at_;
  MonotonicTime full_segments_at_;
  std::optional<MonotonicTime> ping_sent_at_;  // Of the unanswered ping.
  std::optional<Duration> round_trip_time_;    // Of the latest answered one.
};

}  // namespace sigedge::sip_transport

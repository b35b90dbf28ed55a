#pragma once

#include <algorithm>
#include <optional>

#include "protocol/wire/trunk_messages.h"

namespace sigedge::gateway {

// What the pings on one trunk tell a gateway worker. Without any, all delays are 0.
class PingMeter {
 public:
  void record_ping(MonotonicTime now, const Ping& ping) {
    // The offset may grow by far more than two clocks drift.
    constexpr int kInverseDriftRate = 1000;
    const Duration offset = now - ping.sent_at;
    clock_offset_ =
        clock_offset_ ? std::min(offset, *clock_offset_ + (now - received_at_) / kInverseDriftRate)
                      : offset;
    received_at_ = now;
    ping_ = ping;
  }

  // Returns how much longer than the fastest ping a message has taken. `sent_at` is the proxy's.
  [[nodiscard]] Duration get_transit_delay(MonotonicTime now, MonotonicTime sent_at) const {
    return clock_offset_ ? now - sent_at - *clock_offset_ : 0s;
  }
  // Returns the transit delay of the latest ping. A clock that stood still also delays the
  // timestamps, but not the round trips.
  [[nodiscard]] Duration get_ping_delay() const {
    return std::min(get_transit_delay(received_at_, ping_.sent_at), 2 * ping_.delay);
  }
  // Returns for how long the next ping has been overdue.
  [[nodiscard]] Duration get_lateness(MonotonicTime now) const {
    return clock_offset_ ? std::max(now - received_at_ - ping_.interval, 0us) : 0s;
  }
  [[nodiscard]] Duration get_delay(MonotonicTime now) const {
    return std::max(ping_.delay, get_lateness(now));
  }
  // Returns how old the proxy's news are when they arrive. A silence counts only from the time at
  // which a trunk without a queue would almost have timed out.
  [[nodiscard]] Duration get_staleness(MonotonicTime now) const {
    return std::max<Duration>(get_ping_delay(), get_lateness(now) - 1500ms);
  }

 private:
  std::optional<Duration> clock_offset_;  // The least of arrival time minus Ping::sent_at.
  MonotonicTime received_at_;
  Ping ping_;
};

}  // namespace sigedge::gateway

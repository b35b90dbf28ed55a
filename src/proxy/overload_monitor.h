#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "base/time.h"

namespace sigedge::proxy {

// What an overloaded worker gives up. Each level includes those before it. Messages are dropped
// only when their own socket overflows (journal/0173-worker-overload.md).
enum class ShedLevel : std::uint8_t {
  kNothing,
  kHandshakes,
  kSecondCopies,
  kRouteRepair,
  kKeepaliveReplies,
};

// Derives a ShedLevel from how long a worker has failed to empty its sockets. Unlike CPU time, that
// means the same on every machine and for every mix of traffic.
class OverloadMonitor {
 public:
  void set_backlog(bool has_backlog) {
    has_backlog_ = has_backlog;
    has_caught_up_ |= !has_backlog;
  }

  void handle_tick(Duration tick_interval) {
    constexpr Duration kMaxBacklogTime = 3s;
    const bool has_caught_up = std::exchange(has_caught_up_, !has_backlog_);
    backlog_time_ += has_caught_up ? -tick_interval : tick_interval;
    backlog_time_ = std::clamp(backlog_time_, Duration::zero(), kMaxBacklogTime);
  }

  [[nodiscard]] bool has_backlog() const { return has_backlog_; }

  [[nodiscard]] ShedLevel get_level() const {
    if (backlog_time_ >= 1s) return ShedLevel::kKeepaliveReplies;
    if (backlog_time_ >= 500ms) return ShedLevel::kRouteRepair;
    if (backlog_time_ >= 300ms) return ShedLevel::kSecondCopies;
    return backlog_time_ > 0s ? ShedLevel::kHandshakes : ShedLevel::kNothing;
  }

 private:
  bool has_backlog_ = false;
  bool has_caught_up_ = true;  // At any time since the latest tick.
  Duration backlog_time_{};
};

}  // namespace sigedge::proxy

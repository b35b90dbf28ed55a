// When a draining gateway may exit. It performs no I/O and reads no clock.
#pragma once

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <utility>

#include "gateway/core/ringing_calls.h"
#include "gateway/relay/relay.h"
#include "protocol/timing.h"

namespace sigedge::gateway {

// How often a worker updates its policies, and a draining gateway checks its workers.
inline constexpr Duration kGatewayTickInterval = 50ms;
inline constexpr Duration kDefaultDrainTimeout = 60s;

// Tracks the work that one worker's exit would lose or let another gateway repeat (I8).
class WorkerActivity {
 public:
  void start_uplink_message() {
    ++pending_uplink_count_;
    has_forwarded_ = true;
  }
  void finish_uplink_message() { --pending_uplink_count_; }
  void record_downlink_message() { has_forwarded_ = true; }
  void record_unanswered_request() { has_forwarded_ = true; }
  void record_invite_response(std::string_view branch, std::uint32_t status_code) {
    ringing_calls_.record_response(branch, status_code);
  }

  // Returns when the worker last had a message in progress or a ringing call.
  MonotonicTime update_last_busy_time(MonotonicTime now, const RelayStatistics& statistics) {
    ringing_calls_.remove_expired(now);
    const bool has_received_duplicate =
        std::exchange(duplicate_count_, statistics.duplicate_fragment_count) !=
        statistics.duplicate_fragment_count;
    if (std::exchange(has_forwarded_, false) || has_received_duplicate ||
        pending_uplink_count_ > 0 || statistics.pending_send_count > 0 ||
        !ringing_calls_.is_empty()) {
      last_busy_time_ = now;
    }
    return last_busy_time_;
  }

 private:
  RingingCalls ringing_calls_;
  std::size_t pending_uplink_count_ = 0;
  bool has_forwarded_ = false;  // Since update_last_busy_time().
  std::uint64_t duplicate_count_ = 0;
  MonotonicTime last_busy_time_;
};

enum class DrainState : std::uint8_t { kBusy, kIdle, kTimedOut };

struct Drain {
  MonotonicTime started_at;
  Duration timeout = kDefaultDrainTimeout;

  // `last_busy_time` is the latest of all workers. The gateway exits unless the result is kBusy.
  [[nodiscard]] DrainState get_state(MonotonicTime now, MonotonicTime last_busy_time) const {
    if (now - std::max(started_at, last_busy_time) >= timing::kDrainIdleTime) {
      return DrainState::kIdle;
    }
    return now - started_at >= timeout ? DrainState::kTimedOut : DrainState::kBusy;
  }
};

}  // namespace sigedge::gateway

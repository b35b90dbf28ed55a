#pragma once

#include <algorithm>
#include <utility>

#include "protocol/trunk_messages.h"

namespace sigedge::gateway {

// Decides when a saturated worker stops reading the core's TCP connections. Input that waits on a
// trunk causes retransmissions in both directions, whereas input that waits at the core causes
// none, so trunks have priority (journal/0067-gateway-overload.md).
class DownlinkThrottle {
 public:
  void count_trunk_message(TrunkId trunk_id, std::size_t size) {
    if (std::exchange(current_trunk_id_, trunk_id) != trunk_id) read_size_ = 0;
    read_size_ += size;
    has_trunk_backlog_ |= read_size_ >= kBacklogReadSize;
    --deficit_;
  }

  // Responses are not counted: they complete work that the worker has already admitted.
  void count_core_request() { deficit_ += kTrunkMessagesPerCoreRequest; }

  // Returns whether this iteration has left input on a trunk.
  [[nodiscard]] bool has_trunk_backlog() const { return has_trunk_backlog_; }

  // Returns whether the next loop iteration must leave the core's connections unread.
  [[nodiscard]] bool finish_iteration() {
    deficit_ = std::exchange(has_trunk_backlog_, false) ? std::max<std::int64_t>(deficit_, 0) : 0;
    read_size_ = 0;
    return deficit_ > 0;
  }

 private:
  // An iteration reads up to 128 KiB from a trunk, so this much suggests that more is waiting.
  static constexpr std::size_t kBacklogReadSize = std::size_t{96} << 10;
  // The core's share during a backlog, so that phones can be called during an uplink overload.
  static constexpr std::int64_t kTrunkMessagesPerCoreRequest = 8;

  TrunkId current_trunk_id_ = 0;
  std::size_t read_size_ = 0;  // From `current_trunk_id_` in this iteration.
  bool has_trunk_backlog_ = false;
  std::int64_t deficit_ = 0;  // The trunk messages to read before the core's next turn.
};

}  // namespace sigedge::gateway

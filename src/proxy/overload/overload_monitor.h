#pragma once

#include "base/time.h"
#include "protocol/wire/datagram.h"

namespace sigedge::proxy {

// What an overloaded worker sheds. Each level includes those before it. The worker's
// OverloadController decides about messages.
enum class ShedLevel : std::uint8_t { kNothing, kNotices, kHandshakes, kKeepalives, kSecondCopies };

// Derives a worker's ShedLevel from its queues' delays and drops. Unlike CPU time, those mean the
// same on every machine and for every mix of traffic (journal/0330-one-overload-level.md). The
// delay of a queue is taken to be the time since it was last empty, which is an upper bound.
class OverloadMonitor {
 public:
  void set_backlog(MonotonicTime now, TrafficClass queue, bool has_backlog);
  void record_drop(TrafficClass queue) { get_queue(queue).has_dropped = true; }
  // Judges the time since the previous call. `load_count` flows are waiting to be loaded.
  void update_level(MonotonicTime now, std::size_t load_count, bool has_excess_requests = false);

  [[nodiscard]] bool has_backlog() const;
  [[nodiscard]] bool admits_new_routes() const;
  [[nodiscard]] ShedLevel get_level() const { return level_; }

 private:
  struct Queue {
    MonotonicTime backlog_started_at = kNoDeadline;
    // These three are reset by update_level().
    Duration max_delay{};
    bool had_backlog = false;
    bool has_dropped = false;
  };

  Queue& get_queue(TrafficClass queue) { return queues_[static_cast<std::size_t>(queue)]; }

  std::array<Queue, kTrafficClassCount> queues_;
  bool has_excess_loads_ = false;
  ShedLevel level_ = ShedLevel::kNothing;
  MonotonicTime level_expires_at_;
};

}  // namespace sigedge::proxy

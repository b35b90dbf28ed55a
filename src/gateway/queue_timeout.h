#pragma once

#include <algorithm>
#include <optional>

#include "protocol/timing.h"

namespace sigedge::gateway {

// The timeout of one AdmissionQueue. It is long at first, so that a burst loses nothing, and falls
// while long delays last, so that an overload is refused promptly.
class QueueTimeout {
 public:
  void record_delay(Duration delay) { delay_ = std::max(delay_, delay); }
  // Applies the delays since the previous call. `input_delay` is that of the worker's sockets, in
  // which a proxy's reports may be waiting.
  void finish_batch(MonotonicTime now, Duration input_delay, bool is_input_delayed);

  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  [[nodiscard]] Duration get_backlog_duration() const {
    return backlog_ ? backlog_->last_seen_at - backlog_->started_at : 0s;
  }
  // Returns whether it is in its initial state.
  [[nodiscard]] bool is_idle() const { return !backlog_ && timeout_ == timing::kMaxQueueTimeout; }

 private:
  // A series of batches with delayed input or a delay in the queue.
  struct Backlog {
    MonotonicTime started_at;
    MonotonicTime last_seen_at;
    Duration max_delay{};
    Duration long_delay_duration{};
  };

  void extend_backlog(MonotonicTime now);
  [[nodiscard]] bool has_long_delay() const;

  Duration delay_{};
  std::optional<Backlog> backlog_;
  MonotonicTime long_delay_seen_at_;
  Duration timeout_ = timing::kMaxQueueTimeout;
};

}  // namespace sigedge::gateway

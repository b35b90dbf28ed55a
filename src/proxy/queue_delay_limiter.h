#pragma once

#include <algorithm>

#include "base/time.h"
#include "proxy/input_queue.h"

namespace sigedge::proxy {

// Decides when a socket is emptied without handling its datagrams. In a standing queue, each would
// wait until its sender has repeated it, and the copies would sustain the queue.
class QueueDelayLimiter {
 public:
  // A phone repeats a keepalive after 750 ms.
  static constexpr Duration kMaxControlDelay = 250ms;
  // Of messages: in a burst, and once the queue has proved to be a standing one.
  static constexpr Duration kMaxBurstDelay = 1500ms;
  static constexpr Duration kMaxStandingDelay = 100ms;

  explicit QueueDelayLimiter(InputQueue queue) : queue_(queue) {}

  [[nodiscard]] bool should_discard(MonotonicTime now) const { return now >= discard_at_; }

  // Call after each read, with the `now` of should_discard().
  void record_read(MonotonicTime now, bool has_backlog) {
    if (should_discard(now)) {
      standing_until_ = now + kMaxBurstDelay;
      resume_at_ = std::min(resume_at_, now + kMaxBurstDelay);
    }
    // A flood may arrive faster than it can be discarded.
    if (!has_backlog || now >= resume_at_) discard_at_ = resume_at_ = kNoDeadline;
    if (!has_backlog) return;
    const Duration message_delay = now < standing_until_ ? kMaxStandingDelay : kMaxBurstDelay;
    discard_at_ = std::min(
        discard_at_, now + (queue_ == InputQueue::kMessages ? message_delay : kMaxControlDelay));
  }

 private:
  InputQueue queue_;
  MonotonicTime discard_at_ = kNoDeadline;
  MonotonicTime resume_at_ = kNoDeadline;
  MonotonicTime standing_until_;
};

}  // namespace sigedge::proxy

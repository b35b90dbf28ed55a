#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/datagram.h"

namespace sigedge::proxy {

// Decides when a socket is emptied without handling its datagrams. In a standing queue, each would
// wait until its sender has repeated it, and the copies would sustain the queue.
class QueueDelayLimiter {
 public:
  // A phone repeats a keepalive after 750 ms, which includes its round trip.
  static constexpr Duration kMaxControlDelay = 400ms;
  // Of the sockets other than that for messages. The kernel drops the excess at no cost to the
  // worker.
  static constexpr int kMaxControlBufferSize = 4 << 20;
  // Of messages: in a burst, and once the queue has proved to be a standing one.
  static constexpr Duration kMaxBurstDelay = 1500ms;
  static constexpr Duration kMaxStandingDelay = 100ms;

  explicit QueueDelayLimiter(TrafficClass queue) : queue_(queue) {}

  [[nodiscard]] bool should_discard(MonotonicTime now) const { return now >= discard_at_; }

  // Call after each read, with the `now` of should_discard(). At most `queue_length` datagrams
  // remain.
  void record_read(MonotonicTime now, std::size_t queue_length, std::size_t datagram_count = 0) {
    if (should_discard(now)) {
      standing_until_ = now + kMaxBurstDelay;
      resume_at_ = std::min(resume_at_, now + kMaxBurstDelay);
      read_count_ = 0;
    } else if (queue_ != TrafficClass::kOrdinary) {
      read_count_ += datagram_count;
    }
    // The delay is within the limit if as many datagrams as remain have been read within it.
    // `resume_at_` applies if a flood arrives faster than it can be discarded.
    if (queue_length <= read_count_ || now >= resume_at_) {
      discard_at_ = resume_at_ = kNoDeadline;
      read_count_ = 0;
    }
    if (queue_length == 0) return;
    const Duration message_delay = now < standing_until_ ? kMaxStandingDelay : kMaxBurstDelay;
    discard_at_ = std::min(
        discard_at_, now + (queue_ == TrafficClass::kOrdinary ? message_delay : kMaxControlDelay));
  }

 private:
  TrafficClass queue_;
  MonotonicTime discard_at_ = kNoDeadline;
  MonotonicTime resume_at_ = kNoDeadline;
  MonotonicTime standing_until_;
  std::size_t read_count_ = 0;  // Since `discard_at_` was set.
};

}  // namespace sigedge::proxy

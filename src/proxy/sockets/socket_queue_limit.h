#pragma once

#include <algorithm>

#include "base/time.h"
#include "protocol/wire/datagram.h"

namespace sigedge::proxy {

// Limits a socket's queue to what the worker reads within a delay. In a longer one, each datagram
// would wait until its sender has repeated it. The kernel drops the excess at no cost to the
// worker.
class SocketQueueLimit {
 public:
  // A phone repeats a keepalive after 750 ms, which includes its round trip and a store read.
  static constexpr Duration kMaxControlDelay = 200ms;
  // Of messages. The first falls to the second at half of the rate at which the queue drains.
  static constexpr Duration kMaxBurstDelay = 1500ms;
  static constexpr Duration kMaxStandingDelay = 50ms;

  explicit SocketQueueLimit(TrafficClass queue) : queue_(queue) {}

  // `size` is what has been read, in any unit.
  void record_read(MonotonicTime now, std::size_t size, bool has_backlog) {
    if (!has_backlog) {
      backlog_started_at_ = kNoDeadline;
      period_size_ = 0;
      max_size_ = SIZE_MAX;
    } else if (backlog_started_at_ == kNoDeadline) {
      backlog_started_at_ = period_started_at_ = now;
    } else {
      period_size_ += size;
      if (now - period_started_at_ >= kPeriod) finish_period(now);
    }
  }

  [[nodiscard]] bool has_backlog() const { return backlog_started_at_ != kNoDeadline; }
  // In the unit of record_read(), or SIZE_MAX.
  [[nodiscard]] std::size_t get_max_size() const { return max_size_; }
  // Returns the time for reading `queued_size`, at the rate of the latest backlog.
  [[nodiscard]] Duration predict_delay(std::size_t queued_size) const {
    if (size_per_s_ == 0) return 0s;
    return Duration(1s) * queued_size / size_per_s_;
  }

 private:
  static constexpr Duration kPeriod = 50ms;

  void finish_period(MonotonicTime now) {
    const Duration max_delay =
        queue_ == TrafficClass::kOrdinary
            ? std::max(kMaxStandingDelay, kMaxBurstDelay - (now - backlog_started_at_) / 2)
            : kMaxControlDelay;
    size_per_s_ = period_size_ * Duration(1s) / (now - period_started_at_);
    max_size_ = size_per_s_ * max_delay / 1s;
    period_started_at_ = now;
    period_size_ = 0;
  }

  TrafficClass queue_;
  MonotonicTime backlog_started_at_ = kNoDeadline;
  MonotonicTime period_started_at_;
  std::size_t period_size_ = 0;
  std::size_t size_per_s_ = 0;
  std::size_t max_size_ = SIZE_MAX;
};

}  // namespace sigedge::proxy

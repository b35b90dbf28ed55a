#pragma once

#include <deque>
#include <vector>

#include "listener/endpoint_session.h"

namespace sigedge::listener {

// Spreads the end of a worker's connections evenly over a period, so that the other listeners see
// no storm. One with a transaction in progress waits for its end, at most until the period's.
class Drain {
 public:
  Drain(MonotonicTime now, Duration period, const std::vector<ConnectionId>& connections)
      : ends_at_(now + period),
        next_close_at_(now),
        interval_(std::min<Duration>(period / (std::ssize(connections) + 1), kMaxInterval)),
        connections_(connections.begin(), connections.end()) {}

  // Calls `try_close(connection, is_forced)` for those that are due. It returns false to postpone.
  void close_due_connections(MonotonicTime now, auto try_close) {
    const bool is_forced = now >= ends_at_;
    for (std::size_t count = connections_.size(); count > 0; --count) {
      if (next_close_at_ > now && !is_forced) return;
      const ConnectionId connection = connections_.front();
      connections_.pop_front();
      if (try_close(connection, is_forced)) {
        next_close_at_ += interval_;
      } else {
        connections_.push_back(connection);
      }
    }
    next_close_at_ = std::max(next_close_at_, now);
  }

 private:
  // Any listener absorbs this rate, so a few connections need not take the whole period.
  static constexpr Duration kMaxInterval = 50ms;

  MonotonicTime ends_at_;
  MonotonicTime next_close_at_;
  Duration interval_;
  std::deque<ConnectionId> connections_;
};

}  // namespace sigedge::listener

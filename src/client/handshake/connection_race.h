#pragma once

#include <algorithm>
#include <utility>

#include "client/client_types.h"

namespace sigedge::client {

// The connection attempts of one HandshakeRequest, by index. It performs no I/O and reads no clock.
class ConnectionRace {
 public:
  // `attempts` must not be empty.
  ConnectionRace(MonotonicTime now, const std::vector<ConnectionAttempt>& attempts) {
    for (const ConnectionAttempt& attempt : attempts)
      attempts_.push_back({attempt.address, now + attempt.delay});
  }

  // Returns an attempt to start.
  std::optional<std::size_t> take_due_attempt(MonotonicTime now) {
    const auto next = std::ranges::min_element(attempts_, {}, &Attempt::start_at);
    if (next->start_at > now) return std::nullopt;
    next->start_at = kNoDeadline;
    next->is_open = true;
    return next - attempts_.begin();
  }
  // Returns false if no attempt remains.
  bool record_failure(std::size_t index) {
    attempts_[index].is_open = false;
    return find_open_attempt() || get_next_deadline() != kNoDeadline;
  }
  // Ends every attempt but `winner`, and returns those that have to be closed.
  std::vector<std::size_t> end_race(std::optional<std::size_t> winner) {
    std::vector<std::size_t> losers;
    for (std::size_t index = 0; index < attempts_.size(); ++index) {
      attempts_[index].start_at = kNoDeadline;
      if (index != winner && std::exchange(attempts_[index].is_open, false))
        losers.push_back(index);
    }
    return losers;
  }

  [[nodiscard]] std::size_t get_attempt_count() const { return attempts_.size(); }
  [[nodiscard]] bool is_open(std::size_t index) const {
    return index < attempts_.size() && attempts_[index].is_open;
  }
  [[nodiscard]] std::optional<std::size_t> find_open_attempt() const {
    const auto open = std::ranges::find(attempts_, true, &Attempt::is_open);
    if (open == attempts_.end()) return std::nullopt;
    return open - attempts_.begin();
  }
  [[nodiscard]] const SocketAddress& get_address(std::size_t index) const {
    return attempts_[index].address;
  }
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return std::ranges::min_element(attempts_, {}, &Attempt::start_at)->start_at;
  }

 private:
  struct Attempt {
    SocketAddress address;
    MonotonicTime start_at;
    bool is_open = false;
  };

  std::vector<Attempt> attempts_;
};

inline std::vector<ConnectionAttempt> list_attempts(const SocketAddress& proxy_address,
                                                    std::vector<ConnectionAttempt> other_attempts) {
  other_attempts.insert(other_attempts.begin(), {proxy_address});
  return other_attempts;
}

}  // namespace sigedge::client

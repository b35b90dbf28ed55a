#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace sigedge::client {

// What a packet may take from the budget.
enum class Priority : std::uint8_t {
  kPeriodic,  // Any token.
  kNeeded,    // It must leave the reserve for the start of the next round.
  kOptional,  // It must leave four more.
  kNone,
};

// A real change. The value is the number of tokens that it adds.
enum class Change : std::uint8_t { kAnswer = 1, kAddress = 3, kEpoch = 3, kNetwork = 16 };

// One token pays for one connection attempt, or one datagram without a fragment or an
// acknowledgement. Only time and real changes add tokens, so loss cannot raise a phone's rate (P8).
class PacketBudget {
 public:
  void start_round(MonotonicTime now, Duration interval, MonotonicTime next_round_at) {
    const double balance = get_balance(now);
    token_period_ = std::chrono::ceil<Duration>(interval / kTokensPerInterval);
    set_balance(now, balance);
    next_round_at_ = next_round_at;
  }

  // `count` is that of the routes that the next round has to keep open.
  void set_reserve(int count) { reserve_ = count; }

  // What exceeds the capacity expires.
  void add_change(MonotonicTime now, Change change) {
    set_balance(now, std::min(get_balance(now) + static_cast<int>(change), kMaxBalance));
    surplus_expires_at_ = now + std::min(kMaxSurplusLifetime, 3 * token_period_);
  }

  // Returns the first time from `now` at which `token_count` can be spent, or kNoDeadline if that
  // is not before the next round.
  [[nodiscard]] MonotonicTime get_spending_time(MonotonicTime now, Priority priority,
                                                int token_count = 1) const {
    if (priority == Priority::kNone || now == kNoDeadline) return kNoDeadline;
    const MonotonicTime time = get_empty_time(now) + token_period_ * token_count;
    const int reserve = priority == Priority::kPeriodic ? 0
                        : priority == Priority::kNeeded ? reserve_
                                                        : reserve_ + 4;
    const bool leaves_reserve = reserve == 0 || time + token_period_ * reserve <= next_round_at_;
    return leaves_reserve ? std::max(now, time) : kNoDeadline;
  }

  // Spends one of the `token_count` that the budget must have.
  [[nodiscard]] bool try_spend(MonotonicTime now, Priority priority, int token_count = 1) {
    if (get_spending_time(now, priority, token_count) > now) return false;
    spend_token(now);
    return true;
  }

  void spend_token(MonotonicTime now) { set_balance(now, get_balance(now) - 1); }

 private:
  static constexpr double kCapacity = 10;
  static constexpr double kMaxBalance = kCapacity + static_cast<int>(Change::kNetwork);
  static constexpr double kTokensPerInterval = 3.48;
  static constexpr Duration kMaxSurplusLifetime = 10s;

  [[nodiscard]] MonotonicTime get_empty_time(MonotonicTime now) const {
    const double capacity = now < surplus_expires_at_ ? raised_capacity_ : kCapacity;
    return std::max(empty_at_, now - std::chrono::round<Duration>(token_period_ * capacity));
  }
  [[nodiscard]] double get_balance(MonotonicTime now) const {
    return (now - get_empty_time(now)) / (1.0 * token_period_);
  }
  void set_balance(MonotonicTime now, double balance) {
    empty_at_ = now - std::chrono::round<Duration>(token_period_ * balance);
    raised_capacity_ = std::max(balance, kCapacity);
  }

  Duration token_period_ = std::chrono::ceil<Duration>(30s / kTokensPerInterval);
  // The balance was 0 then, or would have been without the capacity.
  MonotonicTime empty_at_{-24h};
  MonotonicTime next_round_at_ = kNoDeadline;
  MonotonicTime surplus_expires_at_;
  double raised_capacity_ = kCapacity;
  int reserve_ = 0;
};

}  // namespace sigedge::client

#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace sigedge::client {

// Why a control datagram is needed. The value is the balance that the budget must have to pay for
// it, so a less important datagram always leaves some for the more important ones.
enum class Priority : std::uint8_t {
  kAnswer = 1,     // A proxy waits for it.
  kRepair = 2,     // A path is known to need it.
  kSuspicion = 3,  // A path has probably failed.
  kSearch = 4,     // Another carrier may work, and moving there takes three more.
  kRoutine = 5,    // A datagram was lost.
  kOptional = 7,   // The paths in use work, but a better one may too.
  kNone = 255,
};

// A real change. The value is the number of datagrams that it adds.
enum class Change : std::uint8_t {
  kEpoch = 3,
  kRoute = 4,
  kNetwork = 16,  // Or a new flow.
};

// Pays for every datagram except fragments, acknowledgements and periodic keepalives (P8). Only
// time and real changes refill it, so neither loss nor replayed datagrams can raise a phone's rate.
class ControlBudget {
 public:
  [[nodiscard]] bool can_spend(Priority priority, int datagram_count = 1) const {
    return balance_ >= kUnit * (static_cast<int>(priority) + datagram_count - 1);
  }
  [[nodiscard]] bool try_spend(Priority priority, int datagram_count = 1) {
    if (!can_spend(priority, datagram_count)) return false;
    balance_ -= kUnit * datagram_count;
    return true;
  }

  // An outage leaves a low balance, and one lost keepalive must not prolong it by an interval. So
  // the first retry of each round needs no more than kSuspicion.
  [[nodiscard]] bool can_spend_on_retry(Priority priority) const {
    return can_spend(priority == Priority::kRoutine && !has_retried_ ? Priority::kSuspicion
                                                                     : priority);
  }
  [[nodiscard]] bool try_spend_on_retry(Priority priority) {
    if (!can_spend_on_retry(priority)) return false;
    has_retried_ = true;
    balance_ -= kUnit;
    return true;
  }

  // A round may have 2.4 datagrams, and adds what its periodic ones leave.
  void add_round(int periodic_count) {
    const int refilled = balance_ + kUnit * 12 / 5 - kUnit * periodic_count;
    balance_ = std::max<int>(balance_, std::min(refilled, kCapacity));
    route_change_count_ = 0;
    has_retried_ = false;
  }
  // A change may fill the budget beyond its capacity, until `expires_at`.
  void add_change(Change change, MonotonicTime expires_at) {
    // Proxies whose views differ could otherwise pass a phone around without end.
    if (change == Change::kRoute && route_change_count_++ >= kMaxRouteChangesPerRound) return;
    balance_ = std::min(balance_ + kUnit * static_cast<int>(change), 2 * kCapacity);
    surplus_expires_at_ = expires_at;
  }
  void expire_surplus(MonotonicTime now) {
    if (surplus_expires_at_ <= now) balance_ = std::min<int>(balance_, kCapacity);
  }

 private:
  static constexpr int kUnit = 5;  // The balance of one datagram.
  static constexpr int kCapacity = 8 * kUnit;
  static constexpr int kMaxRouteChangesPerRound = 4;

  int balance_ = kCapacity;
  std::uint32_t route_change_count_ = 0;
  bool has_retried_ = false;  // In this round.
  MonotonicTime surplus_expires_at_;
};

}  // namespace sigedge::client

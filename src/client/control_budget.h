#pragma once

#include <algorithm>
#include <cstdint>

namespace sigedge::client {

// Why a control datagram is needed. The value is the balance that the budget must have to pay for
// it, so a less important datagram always leaves some for the more important ones.
enum class Priority : std::uint8_t {
  kAnswer = 1,     // A proxy waits for it.
  kRepair = 2,     // A path is known to need it.
  kSuspicion = 3,  // A path has probably failed.
  kRoutine = 5,    // A datagram was lost.
  kOptional = 7,   // The paths in use work, but a better one may too.
  kNone = 255,
};

// Pays for every datagram except fragments, acknowledgements and periodic keepalives (P8). Only
// time and real changes refill it, so neither loss nor replayed datagrams can raise a phone's rate.
class ControlBudget {
 public:
  static constexpr int kCapacity = 8;
  // What each kind of change adds.
  static constexpr int kRouteChange = 4;
  static constexpr int kEpochChange = 3;
  static constexpr int kAddressChange = 2;  // For each proxy that has validated the new address.

  [[nodiscard]] bool can_spend(Priority priority, int datagram_count = 1) const {
    return fifths_ >= 5 * (static_cast<int>(priority) + datagram_count - 1);
  }
  [[nodiscard]] bool try_spend(Priority priority, int datagram_count = 1) {
    if (!can_spend(priority, datagram_count)) return false;
    fifths_ -= 5 * datagram_count;
    return true;
  }
  void add_datagrams(int datagram_count) { add_fifths(5 * datagram_count); }
  // A round may have 2.4 datagrams, and adds what its periodic ones leave.
  void add_round(std::ptrdiff_t periodic_count) {
    add_fifths(12 - 5 * static_cast<int>(periodic_count));
  }
  // A new network allows twice the capacity for finding a carrier, until drop_surplus().
  void add_new_network() { fifths_ = 2 * 5 * kCapacity; }
  void drop_surplus() { fifths_ = std::min<int>(fifths_, 5 * kCapacity); }

 private:
  void add_fifths(int count) {
    fifths_ = std::max<int>(fifths_, std::min(fifths_ + count, 5 * kCapacity));
  }

  std::uint8_t fifths_ = 5 * kCapacity;  // Of a datagram.
};

}  // namespace sigedge::client

#pragma once

#include <compare>
#include <cstdint>
#include <utility>

namespace sigedge {

struct MessageId {
  std::uint64_t sender_instance = 0;  // Random, so that IDs stay unique across restarts.
  std::uint64_t number = 0;           // Counts from 1 within `sender_instance`.

  friend auto operator<=>(const MessageId&, const MessageId&) = default;
  template <typename State>
  friend State AbslHashValue(State state, const MessageId& id) {
    return State::combine(std::move(state), id.sender_instance, id.number);
  }
};

}  // namespace sigedge

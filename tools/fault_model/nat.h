#pragma once

#include <algorithm>
#include <array>

#include "base/time.h"

namespace sigedge::fault_model {

enum class NatType : std::uint8_t { kNone, kPortRestricted, kSymmetric };

enum class NatDecision : std::uint8_t {
  kPass,
  // The mapping expired or was rebound, and the phone has not had three round trips to repair it.
  kLostMapping,
  kFiltered,
};

// The NAT in front of one phone. Only outbound datagrams refresh a mapping. `Traits` defines:
// - the types Destination, Port and Time, which decide the size of a mapping;
// - kPortCount, the number of external ports, which are used in turn;
// - kMappingCount, beyond which the least recently used mapping is replaced.
template <typename Traits>
class Nat {
 public:
  using Destination = typename Traits::Destination;
  using Port = typename Traits::Port;
  using Time = typename Traits::Time;

  struct Translation {
    Port port = 0;
    bool has_lost_mapping = false;  // To any destination, since the phone's previous datagram.
    bool replaces_port = false;     // The datagram's usual port was lost, and `port` is new.
  };

  Nat(NatType type, Duration timeout, Duration rtt, std::size_t first_port)
      : timeout_(type == NatType::kNone ? Time::max() : std::chrono::ceil<Time>(timeout)),
        one_way_delay_(std::chrono::floor<std::chrono::microseconds>(rtt / 2)),
        type_(type),
        port_(first_port) {}

  Translation translate_outbound(Time now, const Destination& destination) {
    expire_mappings(now);
    Mapping* mapping = find_mapping(destination);
    Translation translation;
    // A datagram through an open mapping neither renews an expired one nor reveals its expiry.
    if (mapping == nullptr || mapping->state != State::kOpen) {
      translation.has_lost_mapping = replace_state(State::kLost, State::kClosed);
      if (translation.has_lost_mapping) {
        repair_deadline_ = now + std::chrono::ceil<Time>(3 * 2 * one_way_delay_);
      }
      const bool has_lost_every_mapping =
          translation.has_lost_mapping && !has_mapping(State::kOpen);
      if (has_lost_every_mapping) advance_port();
      if (type_ == NatType::kSymmetric) advance_port();
      translation.replaces_port =
          type_ == NatType::kSymmetric ? mapping != nullptr : has_lost_every_mapping;
      if (mapping == nullptr) mapping = &find_oldest_mapping();
      *mapping = {.destination = destination, .port = port_, .state = State::kOpen};
    }
    mapping->last_sent_at = now;
    translation.port = mapping->port;
    return translation;
  }

  NatDecision filter_inbound(Time now, const Destination& source, std::size_t port) {
    expire_mappings(now);
    if (type_ == NatType::kNone) {
      if (port == port_) return NatDecision::kPass;
      if (has_mapping(State::kLost)) return NatDecision::kLostMapping;
    } else {
      const Mapping* const mapping = find_mapping(source);
      if (mapping == nullptr) return NatDecision::kFiltered;
      if (mapping->state == State::kLost) return NatDecision::kLostMapping;
      if (mapping->state == State::kOpen && mapping->port == port) return NatDecision::kPass;
    }
    return now < repair_deadline_ ? NatDecision::kLostMapping : NatDecision::kFiltered;
  }

  void rebind_mappings() {
    if (replace_state(State::kOpen, State::kLost)) advance_port();
  }
  // Forgets every mapping, as when the phone joins another network.
  void clear_mappings() { mappings_ = {}; }

  // That of the latest mapping.
  [[nodiscard]] Port get_port() const { return port_; }
  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  [[nodiscard]] Duration get_one_way_delay() const { return one_way_delay_; }

 private:
  enum class State : std::uint8_t {
    kUnused,
    kOpen,
    kLost,    // Expired or rebound, and the phone has needed no new mapping since.
    kClosed,  // Lost, and the phone has needed a new mapping since.
  };

  struct Mapping {
    Time last_sent_at{};
    Destination destination{};
    Port port = 0;
    State state = State::kUnused;
  };

  void expire_mappings(Time now) {
    for (Mapping& mapping : mappings_) {
      if (mapping.state == State::kOpen && now - mapping.last_sent_at > timeout_) {
        mapping.state = State::kLost;
      }
    }
  }

  // Returns whether any mapping was in `old_state`.
  bool replace_state(State old_state, State new_state) {
    bool is_replaced = false;
    for (Mapping& mapping : mappings_) {
      if (mapping.state != old_state) continue;
      mapping.state = new_state;
      is_replaced = true;
    }
    return is_replaced;
  }

  [[nodiscard]] bool has_mapping(State state) const {
    return std::ranges::find(mappings_, state, &Mapping::state) != mappings_.end();
  }

  Mapping* find_mapping(const Destination& destination) {
    for (Mapping& mapping : mappings_) {
      if (mapping.state != State::kUnused && mapping.destination == destination) return &mapping;
    }
    return nullptr;
  }

  Mapping& find_oldest_mapping() {
    return *std::ranges::min_element(mappings_, {}, [](const Mapping& mapping) {
      return std::pair(mapping.state != State::kUnused, mapping.last_sent_at);
    });
  }

  void advance_port() { port_ = (port_ + 1) % Traits::kPortCount; }

  std::array<Mapping, Traits::kMappingCount> mappings_;
  Time timeout_;
  Time repair_deadline_{};
  std::chrono::duration<std::uint32_t, std::micro> one_way_delay_;
  NatType type_;
  Port port_;
};

}  // namespace sigedge::fault_model

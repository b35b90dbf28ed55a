#include "load/network/nat.h"

#include <algorithm>

namespace sigedge::load {

Nat::Nat(NatType type, Duration timeout, Duration rtt, std::size_t socket_index)
    : timeout_(type == NatType::kNone ? Time::max() : std::chrono::ceil<Time>(timeout)),
      one_way_delay_(rtt / 2),
      type_(type),
      socket_index_(socket_index) {}

NatTranslation Nat::translate_outbound(Time now, std::uint16_t proxy_index) {
  expire_mappings(now);
  Mapping* mapping = find_mapping(proxy_index);
  // A datagram through an open mapping neither renews an expired one nor reveals its expiry.
  const bool is_new_mapping = mapping == nullptr || mapping->state != MappingState::kOpen;
  const bool has_lost_mapping =
      is_new_mapping && replace_state(MappingState::kLost, MappingState::kClosed);
  if (has_lost_mapping) {
    repair_deadline_ = now + std::chrono::ceil<Time>(3 * 2 * one_way_delay_);
    if (!has_mapping(MappingState::kOpen)) advance_socket();
  }

  if (mapping == nullptr) {
    mapping = std::ranges::min_element(mappings_, {}, [](const Mapping& candidate) {
      return std::pair(candidate.state != MappingState::kUnused, candidate.last_sent_at);
    });
    *mapping = {.proxy_index = proxy_index};
  }
  if (is_new_mapping) {
    if (type_ == NatType::kSymmetric) advance_socket();
    mapping->socket_index = socket_index_;
    mapping->state = MappingState::kOpen;
  }
  mapping->last_sent_at = now;
  return {mapping->socket_index, has_lost_mapping};
}

NatDecision Nat::filter_inbound(Time now, std::uint16_t proxy_index, std::size_t socket_index) {
  expire_mappings(now);
  if (type_ == NatType::kNone) {
    if (socket_index == socket_index_) return NatDecision::kPass;
    if (has_mapping(MappingState::kLost)) return NatDecision::kLostMapping;
  } else {
    const Mapping* const mapping = find_mapping(proxy_index);
    if (mapping == nullptr) return NatDecision::kFiltered;
    if (mapping->state == MappingState::kLost) return NatDecision::kLostMapping;
    if (mapping->state == MappingState::kOpen && mapping->socket_index == socket_index) {
      return NatDecision::kPass;
    }
  }
  return now < repair_deadline_ ? NatDecision::kLostMapping : NatDecision::kFiltered;
}

void Nat::rebind_mappings() {
  if (replace_state(MappingState::kOpen, MappingState::kLost)) advance_socket();
}

void Nat::expire_mappings(Time now) {
  for (Mapping& mapping : mappings_) {
    if (mapping.state == MappingState::kOpen && now - mapping.last_sent_at > timeout_) {
      mapping.state = MappingState::kLost;
    }
  }
}

bool Nat::replace_state(MappingState old_state, MappingState new_state) {
  bool is_replaced = false;
  for (Mapping& mapping : mappings_) {
    if (mapping.state != old_state) continue;
    mapping.state = new_state;
    is_replaced = true;
  }
  return is_replaced;
}

bool Nat::has_mapping(MappingState state) const {
  return std::ranges::find(mappings_, state, &Mapping::state) != mappings_.end();
}

Nat::Mapping* Nat::find_mapping(std::uint16_t proxy_index) {
  for (Mapping& mapping : mappings_) {
    if (mapping.state != MappingState::kUnused && mapping.proxy_index == proxy_index) {
      return &mapping;
    }
  }
  return nullptr;
}

}  // namespace sigedge::load

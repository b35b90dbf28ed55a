#pragma once

#include "load/scenario/scenario.h"

namespace sigedge::load {

enum class NatDecision : std::uint8_t {
  kPass,
  // The mapping expired or was rebound, and the phone has not had three round trips to repair it.
  kLostMapping,
  kFiltered,
};

struct NatTranslation {
  std::uint8_t socket_index = 0;  // The socket from which the datagram leaves.
  bool has_lost_mapping = false;  // Since the phone's previous datagram.
};

// The NAT in front of one phone. Its external addresses are the sockets that it shares with the
// other phones of its thread. Only outbound datagrams refresh a mapping.
class Nat {
 public:
  static constexpr std::size_t kSocketCount = kMaxPhoneSocketCount;
  // Since the start of the generator. 32 bits keep a phone small.
  using Time = std::chrono::duration<std::uint32_t, std::milli>;

  Nat(NatType type, Duration timeout, Duration rtt, std::size_t socket_index);

  NatTranslation translate_outbound(Time now, std::uint16_t proxy_index);
  NatDecision filter_inbound(Time now, std::uint16_t proxy_index, std::size_t socket_index);
  void rebind_mappings();

  // That of the latest mapping.
  [[nodiscard]] std::size_t get_socket_index() const { return socket_index_; }
  [[nodiscard]] Duration get_timeout() const { return timeout_; }
  [[nodiscard]] Duration get_one_way_delay() const { return one_way_delay_; }

 private:
  enum class MappingState : std::uint8_t {
    kUnused,
    kOpen,
    kLost,    // Expired or rebound, and the phone has needed no new mapping since.
    kClosed,  // Lost, and the phone has needed a new mapping since.
  };

  struct Mapping {
    Time last_sent_at{};
    std::uint16_t proxy_index = 0;
    std::uint8_t socket_index = 0;
    MappingState state = MappingState::kUnused;
  };

  void expire_mappings(Time now);
  // Returns whether any mapping was in `old_state`.
  bool replace_state(MappingState old_state, MappingState new_state);
  [[nodiscard]] bool has_mapping(MappingState state) const;
  Mapping* find_mapping(std::uint16_t proxy_index);
  void advance_socket() { socket_index_ = (socket_index_ + 1) % kSocketCount; }

  std::array<Mapping, 6> mappings_;  // The least recently used is replaced.
  Time timeout_;
  Time repair_deadline_{};
  std::chrono::duration<std::uint32_t, std::micro> one_way_delay_;
  NatType type_;
  std::uint8_t socket_index_;
};

}  // namespace sigedge::load

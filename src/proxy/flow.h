#pragma once

#include <string_view>

#include "base/rate_limiter.h"
#include "crypto/aead.h"
#include "crypto/hash.h"
#include "crypto/key_ring.h"
#include "protocol/frames.h"
#include "protocol/identifiers.h"
#include "protocol/replay_window.h"
#include "proxy/address_hint.h"
#include "proxy/phone_path.h"

namespace sigedge::proxy {

// A time in whole seconds, which halves its size in a table of millions.
using Seconds32 = std::chrono::duration<std::uint32_t>;
using CoarseClusterTime = std::chrono::time_point<ClusterClockTag, Seconds32>;

// Counts the events of which a worker notifies phones, modulo 2^16.
using CauseNumber = std::uint16_t;

struct TrafficKeys {
  AeadKey uplink;
  AeadKey downlink;
  std::uint32_t epoch_number = 0;  // The worker's, when they were derived; 0 before that.
};

// A resident flow: its record, and the soft state of the worker that owns it.
struct Flow {
  Flow() = default;
  // A copy would lack the part of the identity that follows the struct.
  Flow(const Flow&) = delete;
  Flow& operator=(const Flow&) = delete;

  [[nodiscard]] std::string_view get_identity() const {
    return {reinterpret_cast<const char*>(this + 1) - sizeof(identity_start), identity_size};
  }

  [[nodiscard]] bool is_validated_path(const PhonePath& other) const {
    return has_path && path == other;
  }

  [[nodiscard]] ClusterTime get_creation_time() const { return ClusterTime(expires_at) - lifetime; }

  [[nodiscard]] bool knows_cause(CauseNumber cause) const {
    return static_cast<std::int16_t>(confirmed_cause - cause) >= 0;
  }

  // Call it after `window` has accepted `sequence_number`. A delayed status does not replace a
  // newer one.
  void record_status(std::uint32_t sequence_number, const PhoneStatusFrame& status) {
    const std::uint16_t current_status_age = window.get_highest() - status_number;
    if (reports_routes && current_status_age < window.get_highest() - sequence_number) return;
    reports_routes = true;
    other_proxy = status.other_proxy;
    status_number = sequence_number;
  }

  FlowId id;
  [[no_unique_address]] DenseReplayWindow window;
  CoarseClusterTime expires_at;
  RateLimiter datagram_limiter;  // Its refill time also tells how long the flow has been idle.
  std::chrono::duration<std::uint32_t, std::ratio<1, 10'000>> lifetime;
  PhonePath path;  // The last validated one, if `has_path`.
  SecretKey secret;
  mutable TrafficKeys keys;  // A cache (journal/0174-cheaper-packets.md).
  EndpointId endpoint;
  std::uint32_t certificate_tag = 0;
  std::uint32_t issuer_tag = 0;
  CoarseClusterTime certificate_expires_at;
  HintIndex hint_index = kNoHintIndex;

  ProxyTag other_proxy{};           // From the latest PhoneStatusFrame.
  CauseNumber confirmed_cause = 0;  // The phone needs no notice of this or any earlier one.
  std::uint16_t notified_at = 0;    // In the unit of NoticeScan.

  std::uint32_t epoch_number = 0;       // The worker's, when `window` last accepted a datagram.
  std::uint16_t revocation_number = 0;  // Of the view that `is_revoked` and `key_state` reflect.
  std::uint16_t status_number = 0;      // The low bits of the sequence number of `other_proxy`.
  bool has_path : 1 = false;
  bool is_revoked : 1 = false;
  bool is_endpoint_flow : 1 = false;  // It receives its endpoint's downlink messages.
  bool is_validating : 1 = false;     // PathValidator has an entry for it.
  bool shares_identity : 1 = false;   // Its identity had another flow when it was loaded.
  std::uint8_t notice_count : 3 = 0;  // Since the latest cause.
  bool reports_routes : 1 = false;    // It has sent a PhoneStatusFrame.
  bool was_displaced : 1 = false;     // Another flow's datagram has taken the endpoint from it.
  KeyState key_state : 2 = KeyState::kCurrent;
  KeyId key_id = 0;  // Of the cluster key that sealed its record.

  std::uint8_t identity_size = 0;
  std::array<char, 7> identity_start{};  // FlowArena allocates the rest after the struct.
};
static_assert(sizeof(Flow) == 216, "a proxy has two flows per phone, which are most of its memory");

}  // namespace sigedge::proxy

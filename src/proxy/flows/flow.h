#pragma once

#include <string_view>

#include "base/rate_limiter.h"
#include "crypto/aead.h"
#include "crypto/hash.h"
#include "crypto/key_ring.h"
#include "protocol/identifiers.h"
#include "protocol/wire/frames.h"
#include "protocol/wire/replay_window.h"
#include "proxy/flows/address_hint.h"
#include "proxy/sockets/phone_path.h"

namespace sigedge::proxy {

// A time in whole seconds, which halves its size in a table of millions.
using Seconds32 = std::chrono::duration<std::uint32_t>;
using CoarseClusterTime = std::chrono::time_point<ClusterClockTag, Seconds32>;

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

  std::uint32_t epoch_number : 24 = 0;  // The worker's, when it last accepted a datagram.
  bool is_resumed : 1 = false;          // ClientEpochTable has an entry for it.
  std::uint16_t revocation_number = 0;  // Of the view that `is_revoked` and `key_state` reflect.
  bool has_path : 1 = false;
  bool is_revoked : 1 = false;
  bool is_endpoint_flow : 1 = false;  // It receives its endpoint's downlink messages.
  bool is_validating : 1 = false;     // PathValidator has an entry for it.
  bool shares_identity : 1 = false;   // Its identity had another flow when it was loaded.
  bool was_displaced : 1 = false;     // Another flow's datagram has taken the endpoint from it.
  KeyState key_state : 2 = KeyState::kCurrent;
  KeyId key_id = 0;  // Of the cluster key that sealed its record.

  std::uint8_t identity_size = 0;
  std::array<char, 7> identity_start{};  // FlowArena allocates the rest after the struct.
};
static_assert(sizeof(Flow) == 208,
              "a cluster has three flows per phone, which are most of its memory");

}  // namespace sigedge::proxy

#pragma once

#include <memory>
#include <string_view>

#include "base/rate_limiter.h"
#include "crypto/aead.h"
#include "protocol/flow_record.h"
#include "protocol/replay_window.h"
#include "proxy/phone_path.h"

namespace sigedge::proxy {

// A time in whole seconds, which halves its size in a table of millions.
using Seconds32 = std::chrono::duration<std::uint32_t>;
using CoarseClusterTime = std::chrono::time_point<ClusterClockTag, Seconds32>;

// A resident flow: its record, and the soft state of the worker that owns it. The identity follows
// the struct in the same allocation.
struct Flow {
  struct Deleter {
    void operator()(Flow* flow) const;
  };
  using Pointer = std::unique_ptr<Flow, Deleter>;

  static Pointer create(const FlowRecord& record);

  [[nodiscard]] std::string_view get_identity() const {
    return {reinterpret_cast<const char*>(this + 1), identity_size};
  }

  [[nodiscard]] bool is_validated_path(const PhonePath& other) const {
    return has_path && path == other;
  }

  [[nodiscard]] ClusterTime get_creation_time() const { return ClusterTime(expires_at) - lifetime; }

  FlowId id;
  // The window and the keys belong to the worker's epoch with this number; 0 is no epoch.
  [[no_unique_address]] DenseReplayWindow window;
  std::uint32_t epoch_number = 0;
  AeadKey uplink_key;
  AeadKey downlink_key;

  RateLimiter datagram_limiter;  // Its refill time also tells how long the flow has been idle.
  CoarseClusterTime expires_at;
  std::chrono::duration<std::uint32_t, std::ratio<1, 10'000>> lifetime;
  PhonePath path;                       // The last validated one, if `has_path`.
  std::uint16_t revocation_number = 0;  // Of the revocation list that `is_revoked` reflects.
  std::uint8_t identity_size = 0;
  bool has_path : 1 = false;
  bool is_revoked : 1 = false;
  bool is_endpoint_flow : 1 = false;  // It receives its endpoint's downlink messages.
  bool is_validating : 1 = false;     // PathValidator has an entry for it.

  // A keepalive does not read the fields below.
  EndpointId endpoint;
  SecretKey secret;
};
static_assert(sizeof(Flow) == 176, "two flows and the replay floors must fit in 640 bytes");

}  // namespace sigedge::proxy

// A trunk is a reliable, ordered message stream between a proxy worker and a gateway worker.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <variant>

#include "base/bytes.h"
#include "base/time.h"
#include "protocol/identifiers.h"

namespace sigedge {

// Names one connection within a process. Never reused.
using TrunkId = std::uint64_t;

inline constexpr std::string_view kTrunkAlpn = "sigedge-trunk/1";
inline constexpr std::size_t kMaxTrunkMessageSize = 1400;
inline constexpr std::size_t kMaxTrunkQueueSize = std::size_t{32} << 20;
inline constexpr Duration kTrunkHeartbeatInterval = 1s;
inline constexpr Duration kTrunkSilenceTimeout = 3s;

// Proxy to gateway: the first message and the heartbeat.
struct ProxyStatus {
  static constexpr std::uint8_t kType = 0x11;

  ProxyId proxy_id{};
  std::uint16_t worker_index = 0;
  std::uint16_t worker_count = 0;
  ClusterTime cluster_time;
  std::string_view zone;
};

struct GatewayWorkerId {
  std::uint64_t process_id = 0;  // Random.
  std::uint16_t worker_index = 0;
  std::uint16_t worker_count = 1;

  friend bool operator==(const GatewayWorkerId&, const GatewayWorkerId&) = default;
};

// Gateway to proxy: the answer to every ProxyStatus.
struct GatewayStatus {
  static constexpr std::uint8_t kType = 0x12;

  std::uint64_t sender_instance = 0;
  // The gateway is preferred for messages with a deadline in this range. A deadline is the same in
  // every copy of a message, so all copies reach one gateway even while another joins or drains.
  ClusterTime min_deadline;
  ClusterTime max_deadline;
  GatewayWorkerId worker;
};

// Either direction: an encoded FragmentFrame or AckFrame from or for `endpoint`.
struct RelayedFrame {
  static constexpr std::uint8_t kType = 0x13;

  EndpointId endpoint;
  std::string_view identity;  // Empty from gateway to proxy.
  ByteView frame;
};

// Gateway to proxy.
struct PresenceQuery {
  static constexpr std::uint8_t kType = 0x14;

  EndpointId endpoint;
  std::uint32_t query_number = 0;
};

// Proxy to gateway: answers a PresenceQuery, or a RelayedFrame that the endpoint will not receive,
// because it has no flow or, if `is_present`, has yet to learn the epoch of the proxy.
struct PresenceReport {
  static constexpr std::uint8_t kType = 0x15;

  EndpointId endpoint;
  std::uint32_t query_number = 0;  // 0 in the answer to a RelayedFrame.
  bool is_present = false;
};

using TrunkMessage =
    std::variant<ProxyStatus, GatewayStatus, RelayedFrame, PresenceQuery, PresenceReport>;
using TrunkMessageBuffer = ByteArray<kMaxTrunkMessageSize>;

// Returns the encoding, which is in `buffer`.
ByteView encode_trunk_message(const TrunkMessage& message, TrunkMessageBuffer& buffer);
// The result refers to `bytes`.
std::optional<TrunkMessage> decode_trunk_message(ByteView bytes);

class TrunkOutput {
 public:
  virtual ~TrunkOutput() = default;

  // Returns false if the message was dropped because the trunk's queue is full.
  virtual bool send_trunk_message(TrunkId trunk_id, ByteView message) = 0;
  // Closes a silent or misbehaving trunk. The caller has already forgotten `trunk_id`.
  virtual void close_trunk(TrunkId trunk_id) = 0;

  bool encode_and_send(TrunkId trunk_id, const TrunkMessage& message) {
    TrunkMessageBuffer buffer;
    return send_trunk_message(trunk_id, encode_trunk_message(message, buffer));
  }
};

}  // namespace sigedge

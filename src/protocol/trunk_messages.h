// A trunk is a reliable, ordered message stream between a proxy worker and a gateway worker.
// docs/trunk.md is the specification.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/bytes.h"
#include "base/socket_address.h"
#include "base/time.h"
#include "protocol/frames.h"
#include "protocol/identifiers.h"
#include "protocol/timing.h"

namespace sigedge {

// Names one connection within a process. Never reused.
using TrunkId = std::uint64_t;

// Version 2 adds the fields and messages that are marked so. They never reach a version 1 peer.
enum class TrunkVersion : std::uint8_t { kVersion1 = 1, kVersion2 = 2 };

inline constexpr std::string_view kTrunkVersion1Alpn = "sigedge-trunk/1";
inline constexpr std::string_view kTrunkVersion2Alpn = "sigedge-trunk/2";

inline TrunkVersion to_trunk_version(std::string_view alpn) {
  return alpn == kTrunkVersion2Alpn ? TrunkVersion::kVersion2 : TrunkVersion::kVersion1;
}

inline constexpr std::size_t kMaxTrunkMessageSize = 1400;
inline constexpr std::size_t kMaxTrunkQueueSize = std::size_t{32} << 20;
using timing::kTrunkHeartbeatInterval;
using timing::kTrunkSilenceTimeout;

// What a gateway needs of the proxies' membership and settings.
struct ClusterSummary {
  std::uint32_t proxy_count = 0;        // Includes draining proxies.
  std::uint8_t active_route_count = 1;  // Of each phone: 2 with a standby.
  Duration keepalive_interval{};
};

// Proxy to gateway: the first message and the heartbeat.
struct ProxyStatus {
  static constexpr std::uint8_t kType = 0x11;

  ProxyId proxy_id{};
  std::uint16_t worker_index = 0;
  std::uint16_t worker_count = 0;
  ClusterTime cluster_time;
  std::string_view zone;

  // Version 2.
  std::optional<ClusterSummary> cluster;
  std::optional<std::uint32_t> live_trunk_count;  // Of this proxy worker.
  bool is_busy = false;  // The worker cannot keep up, and should be sent no second copies.
  std::optional<std::uint64_t> revocation_version;  // Revocations::version.
  std::optional<std::uint64_t> revocation_digest;   // Revocations::digest.
};

struct GatewayWorkerId {
  std::uint64_t process_id = 0;  // Random.
  std::uint16_t worker_index = 0;
  std::uint16_t worker_count = 1;

  friend bool operator==(const GatewayWorkerId&, const GatewayWorkerId&) = default;
};

GatewayId make_gateway_id(std::uint64_t process_id);

inline constexpr std::size_t kMaxReportedCoreNodeCount = 128;

// Gateway to proxy: the answer to every ProxyStatus.
struct GatewayStatus {
  static constexpr std::uint8_t kType = 0x12;

  std::uint64_t sender_instance = 0;
  // The gateway is preferred for messages with a deadline in this range. A deadline is the same in
  // every copy of a message, so all copies reach one gateway even while another joins or drains.
  ClusterTime min_deadline;
  ClusterTime max_deadline;
  GatewayWorkerId worker;

  // Version 2. A gateway without a zone ignores DivertedFrame.
  std::optional<std::string> zone;
  std::vector<CoreNodeId> core_nodes;             // Those that answer its probes.
  std::optional<std::uint16_t> proxy_zone_count;  // Of the proxies whose heartbeats arrive.
  // Since its cluster time last stepped back. It then accepts copies of the messages that it has
  // forgotten, so a proxy must leave every older epoch before it uses the trunk.
  std::optional<Duration> time_since_step_back;
};

// Either direction: an encoded FragmentFrame or AckFrame from or for `endpoint`.
struct RelayedFrame {
  static constexpr std::uint8_t kType = 0x13;

  EndpointId endpoint;
  std::string_view identity;  // Empty from gateway to proxy.
  ByteView frame;

  // Version 2, from proxy to gateway.
  std::optional<ClusterTime> flow_created_at;
  std::optional<SocketAddress> phone_address;  // Only a validated one.
  std::optional<std::uint32_t> certificate_tag;
  bool is_named = false;  // The fragment had a GatewayNameFrame, and must not be redirected.
  bool is_first_transmission = false;  // According to that frame.

  // Version 2, from gateway to proxy. A proxy that has only an address hint discards the frame
  // instead of holding it, so that the gateway can know that the message was not sent.
  bool needs_live_path = false;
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

  std::string_view identity;  // Version 2. Empty if the proxy has no flow.
  // Version 2. The message whose last fragment the proxy has discarded, or 0.
  std::uint64_t discarded_message_number = 0;
  // Version 2, in the answer to a PresenceQuery.
  std::optional<ClusterTime> flow_created_at;
  std::optional<std::uint32_t> certificate_tag;
};

// Returns the answer of a proxy that has discarded `relayed` for lack of a flow.
PresenceReport make_absence_report(const RelayedFrame& relayed);

// Version 2: an uplink fragment from a proxy that lacks a trunk. The gateway passes it to the
// phone's other proxy, which passes it to the gateway that it selects for its own copy.
struct RedirectedFrame {
  static constexpr std::uint8_t kType = 0x16;

  RelayedFrame relayed;
};

// Version 2, gateway to proxy: proxies that have, or no longer have, a trunk from each of their
// workers. A new trunk gets all live proxies, and then every change.
struct ProxyReport {
  static constexpr std::uint8_t kType = 0x17;
  static constexpr std::size_t kMaxProxyCount = 128;

  bool is_live = false;
  std::vector<ProxyId> proxy_ids;
};

// Version 2, proxy to gateway: an uplink fragment of which another gateway may get the other copy.
// A message's last fragment counts only once it has been diverted twice: by two proxies if it is
// named (I13), and otherwise by any.
struct DivertedFrame {
  static constexpr std::uint8_t kType = 0x18;

  RelayedFrame relayed;
};

// A gateway that reaches a core node.
struct Detour {
  GatewayId gateway_id{};
  CoreNodeId core_node{};

  friend bool operator==(const Detour&, const Detour&) = default;
};

// Version 2, proxy to gateway. It replaces the trunk's previous report.
struct DetourReport {
  static constexpr std::uint8_t kType = 0x19;

  std::vector<Detour> detours;  // At most kMaxReportedCoreNodeCount.
};

// Version 2: an uplink fragment for a core node that its gateway cannot reach. A proxy passes it
// from that gateway to the named one.
struct DetouredFrame {
  static constexpr std::uint8_t kType = 0x1a;

  Detour detour;  // Its node is 0 unless the message must go to no other.
  RelayedFrame relayed;
};

// Version 2. A gateway returns it at once, so that the proxy knows what it has read.
struct DelayProbe {
  static constexpr std::uint8_t kType = 0x1b;

  std::uint32_t fragment_count = 0;  // Of those that precede it on the trunk. It wraps around.
  Duration queue_delay{};  // Set by a proxy that has a backlog of fragments for this trunk.
  // These two are set by the gateway, from its OverloadMonitor.
  bool is_input_delayed = false;
  Duration queue_timeout{};
};

// A message of a later version, which the receiver ignores.
struct UnknownTrunkMessage {
  ByteView encoding;
};

using TrunkMessage = std::variant<ProxyStatus, GatewayStatus, RelayedFrame, PresenceQuery,
                                  PresenceReport, RedirectedFrame, ProxyReport, DivertedFrame,
                                  DetourReport, DetouredFrame, DelayProbe, UnknownTrunkMessage>;
using TrunkMessageBuffer = ByteArray<kMaxTrunkMessageSize>;

// Returns null unless `message` carries a frame of the phone protocol.
const RelayedFrame* find_relayed_frame(const TrunkMessage& message);

// Returns the encoding, which is in `buffer`. It is empty if `version` has no such message.
ByteView encode_trunk_message(const TrunkMessage& message, TrunkMessageBuffer& buffer,
                              TrunkVersion version = TrunkVersion::kVersion2);
// Accepts every version, and skips unknown extensions. The result refers to `bytes`.
std::optional<TrunkMessage> decode_trunk_message(ByteView bytes);

class TrunkOutput {
 public:
  virtual ~TrunkOutput() = default;

  // Returns false if the message was dropped because the trunk's queue is full.
  virtual bool send_trunk_message(TrunkId trunk_id, ByteView message) = 0;
  // Closes a silent or misbehaving trunk. The caller has already forgotten `trunk_id`.
  virtual void close_trunk(TrunkId trunk_id) = 0;

  // The defaults of these two describe a trunk within one process.
  [[nodiscard]] virtual TrunkVersion get_trunk_version(TrunkId /*trunk_id*/) const {
    return TrunkVersion::kVersion2;
  }
  [[nodiscard]] virtual std::size_t get_queued_byte_count(TrunkId /*trunk_id*/) const { return 0; }
};

}  // namespace sigedge

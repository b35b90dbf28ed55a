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
#include "protocol/admission.h"
#include "protocol/identifiers.h"
#include "protocol/routing/route_capacity.h"
#include "protocol/timing.h"
#include "protocol/wire/frames.h"

namespace sigedge {

enum class CellId : std::uint8_t;

// Names one trunk of a worker. Never reused.
using TrunkId = std::uint64_t;

inline constexpr std::size_t kMaxTrunkMessageSize = 1400;
inline constexpr std::size_t kMaxTrunkQueueSize = std::size_t{32} << 20;
using timing::kTrunkHeartbeatInterval;
using timing::kTrunkSilenceTimeout;

// What a gateway needs of the proxies' membership and settings.
struct ClusterSummary {
  std::uint32_t proxy_count = 0;        // Includes draining proxies.
  std::uint8_t active_route_count = 1;  // Of each phone.
  Duration keepalive_interval{};
  std::uint16_t zone_count = 0;  // Of the proxies. 0 from a proxy of release 0.4.0.
};

// Returns whether a gateway that hears the proxies of `heard_zone_count` zones is on the smaller
// side of a partition. It cannot tell that from the failure of the other zones.
constexpr bool is_minority(std::size_t heard_zone_count, std::size_t zone_count) {
  return 2 * heard_zone_count < zone_count;
}

// A proxy worker's promise that the gateway gets only DivertedFrames of the first copies that have
// a Succession and a deadline in the range. It holds for the worker's epoch, also after its
// failure.
struct GatewayFence {
  static constexpr std::size_t kMaxCount = 32;  // In one ProxyStatus.

  GatewayId gateway_id{};
  ClusterTime min_deadline;
  ClusterTime max_deadline;

  [[nodiscard]] bool covers(ClusterTime deadline) const {
    return deadline > min_deadline && deadline <= max_deadline;
  }
};

// Proxy to gateway: the first message and the heartbeat.
struct ProxyStatus {
  static constexpr std::uint8_t kType = 0x11;

  ProxyId proxy_id{};
  std::uint16_t worker_index = 0;
  std::uint16_t worker_count = 0;
  ClusterTime cluster_time;
  std::string_view zone;
  ClusterSummary cluster;
  bool is_busy = false;  // The worker cannot keep up, and should be sent no second copies.
  std::uint64_t revocation_digest = 0;  // Revocations::digest.
  std::optional<RouteCapacity> capacity;
  ShortEpoch epoch{};
  std::vector<GatewayFence> fences;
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
  std::string zone;
  std::vector<CoreNodeId> core_nodes;  // Those that answer its probes.
  // Of the proxies whose heartbeats arrive. That of a minority stays until all gateways can have
  // noticed the end of the partition.
  std::optional<std::uint16_t> proxy_zone_count;
  // Since its cluster time last stepped back. It then accepts copies of the messages that it has
  // forgotten, so a proxy must leave every older epoch before it uses the trunk.
  std::optional<Duration> time_since_step_back;
};

// Lets a gateway return a fragment that has been late in its trunk, and has what the proxy then
// needs to relay it again.
struct ReturnRequest {
  MonotonicTime sent_at;  // On the proxy's clock, as in Ping.
  GatewayId named_gateway{};
  std::uint8_t diversion_quorum = 0;
  MessagePriority priority{};
  Succession succession;
};

// Either direction: an encoded FragmentFrame or AckFrame from or for `endpoint`.
struct RelayedFrame {
  static constexpr std::uint8_t kType = 0x13;

  EndpointId endpoint;
  std::string_view identity;  // Empty from gateway to proxy.
  ByteView frame;

  // From proxy to gateway.
  std::optional<ClusterTime> flow_created_at;
  std::optional<SocketAddress> phone_address;  // Only a validated one.
  std::optional<std::uint32_t> certificate_tag;
  bool is_first_transmission = false;  // According to the phone's GatewayNameFrame.

  // From gateway to proxy. A proxy that has only an address hint discards the frame
  // instead of holding it, so that the gateway can know that the message was not sent.
  bool needs_live_path = false;
  MessagePriority priority{};  // Of a fragment's message.

  std::optional<ReturnRequest> return_request;  // Unless the named gateway is the only one.
  std::optional<CellId> guest_home;             // With a fragment of a flow that is another cell's.
};

// Gateway to proxy.
struct PresenceQuery {
  static constexpr std::uint8_t kType = 0x14;

  EndpointId endpoint;
  std::uint32_t query_number = 0;
};

// Gateway to proxy. Asks for one path notice, a RelayedFrame with the phone's address and an empty
// frame, when a keepalive of the endpoint next arrives on a validated path, or validates one.
struct PathWatch {
  static constexpr std::uint8_t kType = 0x38;
  static constexpr Duration kMinLifetime = 30s;

  EndpointId endpoint;
  ClusterTime flow_created_at;  // Or zero. If that flow has a path already, it is reported at once.
};

// Proxy to gateway: answers a PresenceQuery, or a RelayedFrame that the endpoint will not receive,
// because it has no flow or, if `is_present`, has yet to learn the epoch of the proxy.
struct PresenceReport {
  static constexpr std::uint8_t kType = 0x15;

  EndpointId endpoint;
  std::uint32_t query_number = 0;  // 0 in the answer to a RelayedFrame.
  bool is_present = false;

  std::string_view identity;  // Empty if the proxy has no flow.
  // The message whose last fragment the proxy has discarded, or 0.
  std::uint64_t discarded_message_number = 0;
  // In the answer to a PresenceQuery.
  std::optional<ClusterTime> flow_created_at;
  std::optional<std::uint32_t> certificate_tag;
  // From a listener that lacks the endpoint: where its directory says that it is. In the answer to
  // a PresenceQuery: itself, if it has a standby, whose time is then in `flow_created_at`.
  std::optional<ProxyId> holder;
};

// Returns the answer of a proxy that has discarded `relayed` for lack of a flow.
PresenceReport make_absence_report(const RelayedFrame& relayed);

// Gateway to proxy: proxies that have, or no longer have, a trunk from each of their
// workers. A new trunk gets all live proxies, and then every change.
struct ProxyReport {
  static constexpr std::uint8_t kType = 0x17;
  static constexpr std::size_t kMaxProxyCount = 128;

  bool is_live = false;
  std::vector<ProxyId> proxy_ids;
};

// Gateway to proxy: what each proxy with a trunk has published, if that has changed.
struct CapacityReport {
  static constexpr std::uint8_t kType = 0x1f;
  static constexpr std::size_t kMaxProxyCount = 80;

  std::vector<std::pair<ProxyId, std::optional<RouteCapacity>>> capacities;
};

// Proxy to gateway: an uplink fragment of which another gateway may get the other copy.
// A message's last fragment counts only once two proxies have diverted it (I13).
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

// Proxy to gateway. It replaces the trunk's previous report.
struct DetourReport {
  static constexpr std::uint8_t kType = 0x19;

  std::vector<Detour> detours;  // At most kMaxReportedCoreNodeCount.
};

// An uplink fragment for a core node that its gateway cannot reach. A proxy passes it
// from that gateway to the named one.
struct DetouredFrame {
  static constexpr std::uint8_t kType = 0x1a;

  Detour detour;  // Its node is 0 unless the message must go to no other.
  RelayedFrame relayed;
};

// A gateway returns it at once, so that the proxy knows what it has read.
struct DelayProbe {
  static constexpr std::uint8_t kType = 0x1b;

  std::uint32_t fragment_count = 0;  // Of those that precede it on the trunk. It wraps around.
  Duration queue_delay{};  // Set by a proxy that has a backlog of fragments for this trunk.
  // These two are set by the gateway, for the window and the queue of a proxy of release 0.4.0.
  bool is_input_delayed = false;
  Duration queue_timeout{};
};

// Proxy to gateway, which returns it at once.
struct Ping {
  static constexpr std::uint8_t kType = 0x1d;

  MonotonicTime sent_at;  // On the proxy's clock.
  Duration interval{};    // At most this long until the next on this trunk.
  Duration delay{};       // Of this trunk's earlier pings.
};

struct Demotion {
  GatewayId gateway_id{};
  bool is_silent =
      false;  // It has answered no ping for a time that one lost packet does not explain.

  friend bool operator==(const Demotion&, const Demotion&) = default;
};

// From a proxy, the gateways that it has demoted. From a gateway, those that most proxy workers
// have reported so. It replaces the trunk's previous report.
struct DemotionReport {
  static constexpr std::uint8_t kType = 0x22;
  static constexpr std::size_t kMaxGatewayCount = 128;

  std::vector<Demotion> demotions;  // In ascending order of ID.
};

// Gateway to proxy: a fragment with a ReturnRequest, of which the gateway has kept nothing.
struct ReturnedFrame {
  static constexpr std::uint8_t kType = 0x1e;

  RelayedFrame relayed;
};

// Between listener workers, through a gateway: `holder` has had the endpoint since `attached_at`.
struct LocationNotice {
  static constexpr std::uint8_t kType = 0x28;

  EndpointId endpoint;
  ProxyId holder{};
  ClusterTime attached_at;
  std::optional<ProxyId> recipient;  // By default, the endpoint's directory.
};

// Gateway to listener, before each GatewayStatus that answers a heartbeat.
struct GatewayTime {
  static constexpr std::uint8_t kType = 0x29;

  std::uint64_t process_id = 0;
  ClusterTime cluster_time;
};

// A message of a later version, which the receiver ignores.
struct UnknownTrunkMessage {
  ByteView encoding;
};

using TrunkMessage =
    std::variant<ProxyStatus, GatewayStatus, RelayedFrame, PresenceQuery, PresenceReport,
                 ProxyReport, CapacityReport, DivertedFrame, DetourReport, DetouredFrame,
                 DelayProbe, Ping, AdmissionLevel, DemotionReport, ReturnedFrame, LocationNotice,
                 GatewayTime, PathWatch, UnknownTrunkMessage>;
using TrunkMessageBuffer = ByteArray<kMaxTrunkMessageSize>;

// Returns null unless `message` carries a frame of the phone protocol.
const RelayedFrame* find_relayed_frame(const TrunkMessage& message);

// Returns the encoding, which is in `buffer`.
ByteView encode_trunk_message(const TrunkMessage& message, TrunkMessageBuffer& buffer);
// Skips unknown extensions. The result refers to `bytes`.
std::optional<TrunkMessage> decode_trunk_message(ByteView bytes);

struct TrunkLoad {
  // Includes what is still in the queues of the link, while that has a long delay.
  std::size_t queued_byte_count = 0;
  // How late the link delivers bytes. It does not grow while nothing arrives.
  Duration link_delay{};
  Duration send_delay{};  // For how long the oldest queued message has waited for the socket.

  [[nodiscard]] Duration get_delay() const { return link_delay + send_delay; }
};

class TrunkOutput {
 public:
  virtual ~TrunkOutput() = default;

  // Returns false if the message was dropped because the trunk's queue is full.
  virtual bool send_trunk_message(TrunkId trunk_id, ByteView message) = 0;
  // Closes a silent or misbehaving trunk. The caller has already forgotten `trunk_id`.
  virtual void close_trunk(TrunkId trunk_id) = 0;

  // The default describes a trunk within one process.
  [[nodiscard]] virtual TrunkLoad get_trunk_load(TrunkId /*trunk_id*/) const { return {}; }
};

}  // namespace sigedge

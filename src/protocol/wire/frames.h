// The frames in a datagram's plaintext. Each is a type byte, a 16-bit size and a body.
#pragma once

#include <absl/container/inlined_vector.h>

#include <variant>

#include "base/byte_io.h"
#include "protocol/admission.h"
#include "protocol/message_id.h"
#include "protocol/message_priority.h"
#include "protocol/routing/route_list.h"
#include "protocol/wire/datagram.h"

namespace sigedge {

inline constexpr std::size_t kFrameHeaderSize = 3;

// Both directions; relayed between phone and gateway.
struct FragmentFrame {
  static constexpr std::uint8_t kType = 0x01;
  static constexpr std::size_t kEncodedOverhead = kFrameHeaderSize + 26;  // All but `content`.

  MessageId message_id;
  ClusterTime deadline;
  std::uint8_t index = 0;
  std::uint8_t count = 0;
  ByteView content;  // kFragmentSize bytes, except in the last fragment.
};

// A hash of a core node's address. Never 0.
enum class CoreNodeId : std::uint32_t {};

// Both directions; relayed between phone and gateway.
struct AckFrame {
  static constexpr std::uint8_t kType = 0x02;
  // Of the frame after it that encodes `core_node`.
  static constexpr std::uint8_t kCoreNodeType = 0x16;

  MessageId message_id;
  std::uint64_t missing_fragments = 0;  // Bit i is fragment i. Zero: the message was delivered.
  CoreNodeId core_node{};               // That has the phone's request; 0 for any other message.
};

// Uplink.
struct KeepaliveFrame {
  static constexpr std::uint8_t kType = 0x03;

  std::uint32_t timestamp = 0;    // In milliseconds of a monotonic clock.
  std::uint32_t list_digest = 0;  // Of the phone's route list; 0 requests no route list.
};

// Downlink.
struct KeepaliveReplyFrame {
  static constexpr std::uint8_t kType = 0x04;

  std::uint32_t timestamp = 0;
  ClusterTime cluster_time;
  bool is_path_validated = false;
};

// Downlink.
struct RoutesFrame {
  static constexpr std::uint8_t kType = 0x05;

  RouteList routes;
};

// Downlink: the proxy has no live trunk for this endpoint, or is draining.
struct UnavailableFrame {
  static constexpr std::uint8_t kType = 0x06;
};

// Downlink: the echoed datagram was not under the epoch of `proxy_id`, which is this datagram's.
struct ResyncFrame {
  static constexpr std::uint8_t kType = 0x07;

  ProxyId proxy_id{};
};

// Downlink.
struct PathChallengeFrame {
  static constexpr std::uint8_t kType = 0x08;

  std::uint64_t token = 0;
  bool is_address_change = false;  // The proxy had validated another address.
};

// Uplink.
struct PathResponseFrame {
  static constexpr std::uint8_t kType = 0x09;

  std::uint64_t token = 0;
};

// Uplink: the phone no longer uses the flow through this proxy.
struct CloseFrame {
  static constexpr std::uint8_t kType = 0x0a;
};

// Downlink. With echo 0, it is a prompt from `proxy_id`. In a keepalive reply to a phone that sends
// no RouteReportFrame, it says that `proxy_id` is lost.
struct RouteAlertFrame {
  static constexpr std::uint8_t kType = 0x0b;

  ProxyId proxy_id{};
};

// Downlink, and uplink to request it.
struct KeepalivePolicyFrame {
  static constexpr std::uint8_t kType = 0x0c;

  Duration min_interval{};  // For a phone whose NAT mappings expire. Sent in milliseconds; not 0.
};

// Both directions, as the only frame: tests whether a path carries kMaxDatagramSize bytes.
struct MtuProbeFrame {
  static constexpr std::uint8_t kType = 0x0d;

  ByteView padding;
};

// Downlink: the addresses that the listed proxies have in the other IP version.
struct AlternateRoutesFrame {
  static constexpr std::uint8_t kType = 0x0e;

  RouteList routes;
};

// Downlink; relayed from a gateway, whose large message for this phone has timed out.
struct LossNoticeFrame {
  static constexpr std::uint8_t kType = 0x0f;
};

// The upper half of a ProxyId.
enum class ProxyTag : std::uint32_t {};
constexpr ProxyTag to_proxy_tag(ProxyId proxy_id) {
  return static_cast<ProxyTag>(static_cast<std::uint64_t>(proxy_id) >> 32);
}
// Returns the lowest ID with `tag`.
constexpr ProxyId to_min_proxy_id(ProxyTag tag) {
  return ProxyId{static_cast<std::uint64_t>(tag) << 32};
}

// Uplink, beside every KeepaliveFrame. A receiver ignores bytes after the known fields of this
// frame and the next two.
struct PhoneStatusFrame {
  static constexpr std::uint8_t kType = 0x11;

  ProxyTag other_proxy{};  // The other route of a phone that sends no RouteReportFrame, or 0.
  bool is_quiet = false;   // The proxy omits a reply that would have only the reply and the offer.
};

// Identifies a gateway process. Never 0.
enum class GatewayId : std::uint32_t {};

// Downlink: the gateways that the phone's messages through this proxy may name.
struct GatewayOfferFrame {
  static constexpr std::uint8_t kType = 0x12;

  bool is_minority = false;                // The proxy reaches fewer than half of the zones.
  std::array<GatewayId, 3> gateway_ids{};  // Best first, padded with zeros.
  bool lacks_core = false;  // No gateway of the proxy reaches a core node. Sent only if true.

  friend bool operator==(const GatewayOfferFrame&, const GatewayOfferFrame&) = default;
};

// The XOR of an Epoch's words, so that either of its parts keeps it unique (I1).
enum class ShortEpoch : std::uint32_t {};
ShortEpoch shorten_epoch(const Epoch& epoch);

// In each of a message's two first copies: the successor of the named gateway, and the epoch of the
// other copy's route. That copy is not needed at the successor if its proxy has fenced the named
// gateway (I13). A full datagram has room only for their XOR, from which the successor alone gets
// a real epoch.
struct Succession {
  static Succession make(GatewayId successor_id, ShortEpoch other_epoch) {
    return {static_cast<std::uint32_t>(successor_id) ^ static_cast<std::uint32_t>(other_epoch)};
  }
  [[nodiscard]] ShortEpoch get_other_epoch(GatewayId successor_id) const {
    return ShortEpoch{value ^ static_cast<std::uint32_t>(successor_id)};
  }
  [[nodiscard]] bool is_set() const { return value != 0; }
  // It is the optional last field of a body.
  static Succession read_from(ByteReader& reader);
  void write_to(ByteWriter& writer) const;

  std::uint32_t value = 0;
};

// Uplink, beside a FragmentFrame: which gateway may deliver its message (I13).
struct GatewayNameFrame {
  static constexpr std::uint8_t kType = 0x13;

  GatewayId gateway_id{};  // The same in every copy of a message; 0 before the first offer.
  // Another gateway may deliver the message once this many proxies have diverted the last fragment
  // to it: 2 for each of two simultaneous copies, 1 for a single one. With 0, no other gateway may.
  std::uint8_t diversion_quorum = 0;
  bool is_retransmission = false;
  MessagePriority priority{};
  Succession succession;
};

// Downlink: the phone should obtain a new flow now.
struct RenewFrame {
  static constexpr std::uint8_t kType = 0x14;
};

// Downlink: the proxy has discarded the last fragment of one copy, for its own or its gateway's
// overload.
struct RefusalFrame {
  static constexpr std::uint8_t kType = 0x15;

  std::uint64_t message_number = 0;
};

using ProxyIdList = absl::InlinedVector<ProxyId, 4>;

// Uplink, beside a KeepaliveFrame: requests a RoutePlanFrame.
struct RouteReportFrame {
  static constexpr std::uint8_t kType = 0x17;

  std::uint8_t open_count = 0;
  // The proxies of the phone's open routes, and then those that it cannot reach. At most
  // RouteList::kMaxEntryCount.
  ProxyIdList proxy_ids;
};

// Downlink: which routes to keep open. It refers to the RoutesFrame beside it, or else to the list
// that the keepalive's digest names.
struct RoutePlanFrame {
  static constexpr std::uint8_t kType = 0x18;

  std::uint8_t route_count = 0;      // Of the list's first entries.
  bool has_traffic_classes = false;  // Every proxy accepts datagrams of any TrafficClass.
  ProxyIdList lost_ids;  // Of the reported and planned proxies, those that no gateway reaches.
  bool has_capacity =
      false;  // The phone's proxies can afford a retry when it is left with one route.
  bool has_reply_capacity = false;  // They can also answer every keepalive of a phone with two.
};

// Downlink, beside a ResyncFrame: the proxy's address in the IP version of the phone's datagram.
struct ProxyAddressFrame {
  static constexpr std::uint8_t kType = 0x19;

  SocketAddress address;
};

// Downlink, beside the other frames of a proxy whose worker or link is saturated: load explains a
// silence. It fits beside a full fragment.
struct OverloadFrame {
  static constexpr std::uint8_t kType = 0x20;
  static constexpr std::size_t kEncodedSize = kFrameHeaderSize + 3;

  // Only the fractions of new requests and calls are sent. All values are rounded up.
  AdmissionLevel level;
  bool is_busy = false;  // The proxy should be sent no second copies.
};

// Downlink: the proxy has discarded the echoed datagram, because another process of the flow has
// used the sequence numbers up to `highest_number` (I4).
struct SequenceFloorFrame {
  static constexpr std::uint8_t kType = 0x28;

  std::uint32_t highest_number = 0;
};

// Downlink, beside a RoutesFrame: the other cell that has the flow's record.
struct OtherCellFrame {
  static constexpr std::uint8_t kType = 0x30;

  bool is_home = false;                // The phone is a guest of the sender's cell.
  std::vector<SocketAddress> proxies;  // 1 to kRouteCount of that cell's, best first.

  friend bool operator==(const OtherCellFrame&, const OtherCellFrame&) = default;
};

// Uplink, beside a keepalive that opens a route. See address_token.h.
struct AddressTokenFrame {
  static constexpr std::uint8_t kType = 0x2c;

  std::uint64_t token = 0;
};

using Frame =
    std::variant<FragmentFrame, AckFrame, KeepaliveFrame, KeepaliveReplyFrame, SequenceFloorFrame,
                 RoutesFrame, UnavailableFrame, ResyncFrame, PathChallengeFrame, PathResponseFrame,
                 CloseFrame, RouteAlertFrame, KeepalivePolicyFrame, MtuProbeFrame,
                 AlternateRoutesFrame, LossNoticeFrame, PhoneStatusFrame, GatewayOfferFrame,
                 GatewayNameFrame, RenewFrame, RefusalFrame, RouteReportFrame, RoutePlanFrame,
                 ProxyAddressFrame, AddressTokenFrame, OverloadFrame, OtherCellFrame>;

// Returns the probe that fills a datagram of `direction` to kMaxDatagramSize bytes.
MtuProbeFrame make_mtu_probe(Direction direction);
// Returns whether the reply to `uplink_probe` is no larger than the probe's own datagram.
bool is_full_size(const MtuProbeFrame& uplink_probe);

inline constexpr std::size_t kMaxFrameCount = 8;
using FrameList = absl::InlinedVector<Frame, 4>;

void write_frame(ByteWriter& writer, const Frame& frame);

// Reads to the end of `reader`, and fails it on a malformed frame or on more than
// kMaxFrameCount. Skips frames of unknown types. The result refers to the reader's input.
FrameList read_frames(ByteReader& reader);

// Returns the first frame of type T, or nullptr.
template <typename T>
const T* find_frame(const FrameList& frames) {
  for (const Frame& frame : frames) {
    if (const T* match = std::get_if<T>(&frame)) return match;
  }
  return nullptr;
}

// Returns the bitmap with one bit set per fragment. Requires 1 <= fragment_count <= 64.
inline std::uint64_t make_fragment_bitmap(std::size_t fragment_count) {
  return ~std::uint64_t{0} >> (64 - fragment_count);
}

}  // namespace sigedge

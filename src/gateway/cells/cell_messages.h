// The messages on a link between two cells' gateways. docs/trunk.md is the specification.
#pragma once

#include <optional>
#include <variant>

#include "gateway/relay/relay.h"

namespace sigedge::gateway {

inline constexpr std::string_view kCellLinkAlpn = "sigedge-cell/1";
// A link is closed when an answer is this much later than its round trip, which allows two TCP
// retransmissions.
inline constexpr Duration kLinkPingTimeout = 1s;

// Sends a message of the core on the endpoint's flow.
struct DownlinkRequest {
  // Both sides of a link compute the same, so a request is refused only once.
  [[nodiscard]] bool is_admitted(const AdmissionLevel& level, WorkClass work_class) const {
    return priority == MessagePriority::kNormal ||
           level.admits(work_class, compute_admission_hash({0, message_number}));
  }

  std::uint64_t message_number = 0;  // As in SendOptions.
  bool fails_fast = false;
  MessagePriority priority{};
  ByteView content;
};

// Asks whether a proxy has a flow of the endpoint.
struct PresenceRequest {
  QueryScope scope{};
};

// Asks for a PathNotice, as Relay::watch_paths() does.
struct WatchRequest {};

// From the side that has opened the link. Each gets one final CellReply by its deadline.
struct CellRequest {
  static constexpr std::uint8_t kFirstType = 0x10;  // Plus the index in `body`.

  EndpointId endpoint;
  MonotonicTime deadline;  // On the wire, it is on the receiver's clock.
  // An UplinkMessage is for the receiver's core. It has no proxy, detour or time to its deadline.
  std::variant<DownlinkRequest, PresenceRequest, WatchRequest, UplinkMessage> body;
  std::uint64_t number = 0;
};

enum class CellOutcome : std::uint8_t {
  kSuccess,
  kUnknown,  // The only failure after which the request's message may have been delivered.
  kNoFlow,
  kNoTrunk,
  kRefused,
  kQueueFull,
  kSearching,  // As RelayOutput::report_search(). Another reply follows.
  kNoLink,     // No gateway of the cell has got the request. It is never on the wire.
};

struct CellReply {
  static constexpr std::uint8_t kType = 0x20;

  std::uint64_t number = 0;
  CellOutcome outcome{};
  CoreNodeId core_node{};  // As in AckFrame.
};

struct LinkPing {
  static constexpr std::uint8_t kType = 0x01;
};

// Which nodes of its pool a gateway reaches.
enum class CoreReach : std::uint8_t { kAllNodes, kSomeNodes, kNoNode };

// From the side that has accepted the link: its first message, and its answer to a LinkPing.
struct LinkStatus {
  static constexpr std::uint8_t kType = 0x02;

  MonotonicTime time;
  bool is_preferred = false;  // It has a trunk, and is neither draining nor avoided.
  CoreReach core_reach{};
  AdmissionLevel level;  // Without its delay.
};

// From the side that has sent the DownlinkRequest: another cell has delivered its message.
struct CancelNotice {
  static constexpr std::uint8_t kType = 0x03;

  EndpointId endpoint;
  std::uint64_t message_number = 0;
};

struct PathNotice {
  static constexpr std::uint8_t kType = 0x21;

  EndpointId endpoint;
};

// std::monostate is a message of a later version, which the receiver ignores.
using CellMessage = std::variant<std::monostate, CellRequest, CellReply, LinkPing, LinkStatus,
                                 CancelNotice, PathNotice>;

Bytes encode_cell_message(const CellMessage& message);
// The result refers to `bytes`.
std::optional<CellMessage> decode_cell_message(ByteView bytes);
// Requires that `request` encodes a CellRequest.
void set_encoded_deadline(MutableByteView request, MonotonicTime deadline);

// `outcome` is empty if the Relay refused the message.
CellOutcome to_cell_outcome(std::optional<SendOutcome> outcome);

}  // namespace sigedge::gateway

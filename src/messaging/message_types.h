#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/time.h"
#include "protocol/message_id.h"
#include "protocol/message_priority.h"
#include "protocol/timing.h"
#include "protocol/wire/frames.h"

namespace sigedge {

// Returns whether `proxies` contained `proxy_id`.
inline bool erase_proxy(ProxyIdList& proxies, ProxyId proxy_id) {
  const auto* const entry = std::find(proxies.begin(), proxies.end(), proxy_id);
  if (entry == proxies.end()) return false;
  proxies.erase(entry);
  return true;
}

// A number from this one upward names a message for a phone in all cells, whose copies have
// different senders and deadlines.
inline constexpr std::uint64_t kFirstGlobalMessageNumber = std::uint64_t{1} << 63;

struct SendOptions {
  // No receiver accepts the message after this time. At most timing::kSendTimeout.
  Duration timeout = timing::kSendTimeout;
  // The message ends as soon as SendOutcome::kNoTrunk applies, instead of waiting for a trunk.
  bool fails_fast = false;
  MessagePriority priority{};
  // The message outlasts a report that the peer has no flow, because it may be getting a new one.
  bool awaits_flow = false;
  // The first transmission waits until the peer's previous message with this key has ended, for at
  // most MessageSender::kMaxOrderingDelay.
  std::optional<std::uint64_t> ordering_key;
  // At least kFirstGlobalMessageNumber. By default, the sender assigns its next number.
  std::optional<std::uint64_t> message_number;
};

// Why a message was refused when it was submitted.
enum class SendError : std::uint8_t { kInvalidSize, kQueueFull };

// How the transmission of an accepted message ended.
enum class SendOutcome : std::uint8_t {
  kAcknowledged,  // It was delivered (P5).
  kTimedOut,      // No acknowledgement arrived; it may have been delivered.
  kUnreachable,   // No proxy forwarded it, and none has a flow for the endpoint.
  kNoTrunk,       // No proxy forwarded it, and one that may have the endpoint has no trunk.
  kRefused,       // No proxy forwarded it, because they or the gateway are overloaded.
};

// Identifies a received message until its deadline.
struct MessageKey {
  EndpointId peer;
  MessageId id;
  ClusterTime deadline;
};

}  // namespace sigedge

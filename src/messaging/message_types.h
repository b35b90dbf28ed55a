#pragma once

#include <cstdint>

#include "base/time.h"
#include "protocol/identifiers.h"
#include "protocol/message_id.h"

namespace sigedge {

// Why a message was refused when it was submitted.
enum class SendError : std::uint8_t { kInvalidSize, kQueueFull };

// How the transmission of an accepted message ended.
enum class SendOutcome : std::uint8_t {
  kAcknowledged,  // It was delivered (P5).
  kTimedOut,      // No acknowledgement within kSendTimeout; it may have been delivered.
  kUnreachable,   // Every proxy reported that it has no flow for the endpoint.
};

// Identifies a received message until its deadline.
struct MessageKey {
  EndpointId peer;
  MessageId id;
  ClusterTime deadline;
};

}  // namespace sigedge

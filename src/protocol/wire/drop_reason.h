#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace sigedge {

// Why a proxy or a phone discarded a datagram.
enum class DropReason : std::uint8_t {
  kMalformed,        // Wrong size, type or frame encoding.
  kInvalidFlowId,    // Not issued by this cluster; at a phone, not one of its flows.
  kWrongWorker,      // Received by a worker that does not own the flow (I5).
  kUnknownFlow,      // The store has no usable record.
  kAuthentication,   // The AEAD tag is wrong.
  kReplay,           // Already accepted, or below the replay window (I4, I6).
  kStaleEpoch,       // Authentic, but under an epoch without a replay window (I3, I6).
  kExpired,          // The flow's lifetime has ended.
  kRevoked,          // The flow's identity is revoked.
  kRateLimit,        // The flow exceeded its datagram rate.
  kOverload,         // A bounded queue or table is full.
  kStoreTimeout,     // No replica supplied the record in time.
  kNoGateway,        // No trunk can carry the datagram's frames.
  kGatewayOverload,  // The fragment's gateway is overloaded.
  kUnvalidatedPath,  // Downlink to an address that has not answered its challenge (I7).
  kCoalesced,        // A keepalive behind another datagram that waits for the same record.
  kIdentityShare,    // The flow's identity has its share of the flow table.
};

// The values of the `reason` metric label, indexed by DropReason.
inline constexpr auto kDropReasonNames = std::to_array<std::string_view>(
    {"malformed", "invalid_flow_id", "wrong_worker", "unknown_flow", "authentication", "replay",
     "stale_epoch", "expired", "revoked", "rate_limit", "overload", "store_timeout", "no_gateway",
     "gateway_overload", "unvalidated_path", "coalesced", "identity_share"});
static_assert(kDropReasonNames.size() == static_cast<int>(DropReason::kIdentityShare) + 1);

}  // namespace sigedge

#pragma once

#include <array>

#include "service/metrics.h"

namespace sigedge::listener {

// Why a connection ended.
enum class CloseReason : std::uint8_t {
  kPeer,       // The client closed it, or TCP failed.
  kRefused,    // By a limit, or for lack of a gateway, before any public-key operation.
  kHandshake,  // The PROXY header, the TLS handshake or the WebSocket upgrade failed.
  kMalformed,
  kTimeout,    // It stalled, or the core has not accepted it in time.
  kOverflow,   // It does not read its messages, or its identity has too many connections.
  kRevoked,    // Its credential or its registration is no longer valid.
  kDrain,      // The listener stops, or a TLS 1.2 key has reached its usage limit.
  kNoGateway,  // The worker has had no trunk for too long.
};

// The values of the `reason` metric label, indexed by CloseReason.
inline constexpr auto kCloseReasonNames =
    std::to_array<std::string_view>({"peer", "refused", "handshake", "malformed", "timeout",
                                     "overflow", "revoked", "drain", "no_gateway"});
static_assert(kCloseReasonNames.size() == static_cast<int>(CloseReason::kNoGateway) + 1);

// Each worker has its own instance.
struct ConnectionMetrics {
  explicit ConnectionMetrics(service::MetricsRegistry& metrics);

  service::Gauge& connection_count;
  service::Gauge& unauthenticated_count;
  service::Counter& full_handshake_count;
  service::Counter& resumed_handshake_count;
  service::Counter& keepalive_count;
  service::Counter& throttled_read_count;
  std::array<service::Counter*, kCloseReasonNames.size()> close_counts{};
};

}  // namespace sigedge::listener

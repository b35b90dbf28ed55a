#pragma once

#include <vector>

#include "proxy/handshake/admission.h"
#include "service/metrics.h"

namespace sigedge::proxy {

// Why a handshake ended with neither a flow nor a retry hint.
enum class HandshakeFailureReason : std::uint8_t {
  kMalformed,
  kCertificate,
  kToken,
  kInvalidIdentity,
  kRevoked,
  kTimeout,
  kEvicted,  // The connection table was full.
  kClosed,   // By the peer.
};

// Returns the value of the `reason` metric label.
std::string_view to_string(HandshakeFailureReason reason);

// Counts each handshake once, as established, refused or failed. A redirect precedes one.
class HandshakeMetrics {
 public:
  explicit HandshakeMetrics(service::MetricsRegistry& registry);

  void count_established(Duration duration, Duration remaining_certificate_lifetime);
  void count_redirect() { redirects_.increment(); }
  void count_refusal(RefusalReason reason);
  void count_failure(HandshakeFailureReason reason);
  void set_connection_count(std::size_t count) { connections_.set_value(count); }

 private:
  service::Counter& established_;
  service::Counter& refused_;
  service::Counter& failed_;
  service::Counter& redirects_;
  service::Counter& expiring_certificates_;
  service::Histogram& durations_;
  service::Gauge& connections_;
  std::vector<service::Counter*> refusals_by_reason_;
  std::vector<service::Counter*> failures_by_reason_;
};

}  // namespace sigedge::proxy

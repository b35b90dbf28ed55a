#include "proxy/handshake/handshake_metrics.h"

namespace sigedge::proxy {
namespace {

constexpr Duration kCertificateExpiryMargin = std::chrono::days(14);

constexpr auto kHandshakeFailureReasonNames =
    std::to_array<std::string_view>({"malformed", "certificate", "token", "invalid_identity",
                                     "revoked", "timeout", "evicted", "closed"});
static_assert(kHandshakeFailureReasonNames.size() ==
              static_cast<int>(HandshakeFailureReason::kClosed) + 1);

service::Counter& add_handshake_counter(service::MetricsRegistry& registry, const char* result) {
  return registry.add_counter("sigedge_handshakes_total", "Handshakes, by result.",
                              {{"result", result}});
}

}  // namespace

std::string_view to_string(HandshakeFailureReason reason) {
  return kHandshakeFailureReasonNames[static_cast<std::size_t>(reason)];
}

HandshakeMetrics::HandshakeMetrics(service::MetricsRegistry& registry)
    : established_(add_handshake_counter(registry, "established")),
      refused_(add_handshake_counter(registry, "refused")),
      failed_(add_handshake_counter(registry, "failed")),
      redirects_(registry.add_counter("sigedge_handshake_redirects_total",
                                      "Connections that were answered with the phone's homes.")),
      expiring_certificates_(registry.add_counter(
          "sigedge_expiring_phone_certificates_total",
          "Flows granted to a phone whose certificate chain expires within 14 days.")),
      durations_(registry.add_histogram("sigedge_handshake_duration_seconds",
                                        "Time from accepting a connection to granting its flow.")),
      connections_(
          registry.add_gauge("sigedge_handshake_connections", "Open handshake connections.")) {
  for (const std::string_view reason : kRefusalReasonNames) {
    refusals_by_reason_.push_back(&registry.add_counter("sigedge_handshake_refusals_total",
                                                        "Retry hints sent, by reason.",
                                                        {{"reason", std::string(reason)}}));
  }
  for (const std::string_view reason : kHandshakeFailureReasonNames) {
    failures_by_reason_.push_back(&registry.add_counter("sigedge_handshake_failures_total",
                                                        "Failed handshakes, by reason.",
                                                        {{"reason", std::string(reason)}}));
  }
}

void HandshakeMetrics::count_established(Duration duration,
                                         Duration remaining_certificate_lifetime) {
  established_.increment();
  if (remaining_certificate_lifetime < kCertificateExpiryMargin) expiring_certificates_.increment();
  durations_.observe_duration(duration);
}

void HandshakeMetrics::count_refusal(RefusalReason reason) {
  refused_.increment();
  refusals_by_reason_[static_cast<std::size_t>(reason)]->increment();
}

void HandshakeMetrics::count_failure(HandshakeFailureReason reason) {
  failed_.increment();
  failures_by_reason_[static_cast<std::size_t>(reason)]->increment();
}

}  // namespace sigedge::proxy

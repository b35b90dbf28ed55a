#include "listener/connection_metrics.h"

namespace sigedge::listener {
namespace {

service::Counter& add_handshake_counter(service::MetricsRegistry& metrics, const char* kind) {
  return metrics.add_counter("sigedge_listener_handshakes_total", "Completed TLS handshakes.",
                             {{"kind", kind}});
}

}  // namespace

ConnectionMetrics::ConnectionMetrics(service::MetricsRegistry& metrics)
    : connection_count(
          metrics.add_gauge("sigedge_listener_connections", "Open connections of clients.")),
      unauthenticated_count(metrics.add_gauge(
          "sigedge_listener_unauthenticated_connections",
          "Connections that have neither a certificate nor the core's acceptance yet.")),
      full_handshake_count(add_handshake_counter(metrics, "full")),
      resumed_handshake_count(add_handshake_counter(metrics, "resumed")),
      keepalive_count(
          metrics.add_counter("sigedge_listener_keepalives_total", "Answered double CRLFs.")),
      throttled_read_count(
          metrics.add_counter("sigedge_listener_throttled_reads_total",
                              "Pauses in reading a connection whose identity exceeds its rate.")) {
  for (std::size_t index = 0; index < close_counts.size(); ++index) {
    close_counts[index] =
        &metrics.add_counter("sigedge_listener_closed_connections_total", "Ended connections.",
                             {{"reason", std::string(kCloseReasonNames[index])}});
  }
}

}  // namespace sigedge::listener

#pragma once

#include <absl/container/flat_hash_set.h>

#include <memory>
#include <mutex>

#include "base/fair_pool.h"
#include "gateway/config.h"
#include "net/udp.h"
#include "service/metrics.h"

namespace sigedge::gateway {

// Copies the messages between gateway and core to a HEPv3 collector. It never waits for the
// collector: a copy over the rate limit or the socket buffer is dropped and counted. Thread-safe.
class HepExporter {
 public:
  // Requires `config.hep`.
  static Result<std::unique_ptr<HepExporter>> create(const GatewayConfig& config,
                                                     service::MetricsRegistry& metrics);
  HepExporter(const GatewayConfig& config, net::UdpSocket socket,
              service::MetricsRegistry& metrics);

  // Records that `endpoint` has `identity`, which a message from the core does not carry.
  void record_identity(const EndpointId& endpoint, std::string_view identity);

  // `identity` selects the share of the rate limit.
  void export_uplink(const EndpointId& endpoint, IdentityHash identity, const sip::Peer& core,
                     ByteView message);
  void export_downlink(const EndpointId& endpoint, IdentityHash identity, const sip::Peer& core,
                       ByteView message);

 private:
  bool is_selected(const EndpointId& endpoint, ByteView message);
  void send_packet(IdentityHash identity, const SocketAddress& source,
                   const SocketAddress& destination, Transport transport, ByteView message);

  const HepConfig config_;
  const SocketAddress gateway_address_;
  const net::UdpSocket socket_;
  std::vector<std::string> identity_uris_;
  service::Counter& sent_count_;
  service::Counter& dropped_count_;

  std::mutex mutex_;  // Guards the members below.
  FairRateLimiter rate_limiter_;
  absl::flat_hash_set<EndpointId> selected_endpoints_;
};

}  // namespace sigedge::gateway

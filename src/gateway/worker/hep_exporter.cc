#include "gateway/worker/hep_exporter.h"

#include <algorithm>

#include "net/clock.h"
#include "sip/message/hep.h"

namespace sigedge::gateway {
namespace {

constexpr std::size_t kMaxSelectedEndpointCount = 65'536;

service::Counter& add_packet_counter(service::MetricsRegistry& metrics, const char* result) {
  return metrics.add_counter("sigedge_hep_packets_total", "Messages selected for HEP export.",
                             {{"result", result}});
}

}  // namespace

Result<std::unique_ptr<HepExporter>> HepExporter::create(const GatewayConfig& config,
                                                         service::MetricsRegistry& metrics) {
  const bool is_ipv4 = config.hep->collector.ip.is_ipv4();
  auto socket = net::UdpSocket::bind({is_ipv4 ? IpAddress::from_ipv4({}) : IpAddress{}});
  if (!socket) return socket.error();
  return std::make_unique<HepExporter>(config, *std::move(socket), metrics);
}

HepExporter::HepExporter(const GatewayConfig& config, net::UdpSocket socket,
                         service::MetricsRegistry& metrics)
    : config_(*config.hep),
      gateway_address_(config.sip_listen_address),
      socket_(std::move(socket)),
      sent_count_(add_packet_counter(metrics, "sent")),
      dropped_count_(add_packet_counter(metrics, "dropped")),
      rate_limiter_({config_.max_messages_per_s, config_.max_messages_per_s},
                    config_.max_messages_per_s / (config_.identities.size() == 1 ? 1 : 2)) {
  for (const std::string& identity : config_.identities) {
    identity_uris_.push_back(sip::make_identity_uri(identity, config.sip.identity_domain));
  }
}

void HepExporter::record_identity(const EndpointId& endpoint, std::string_view identity) {
  if (std::ranges::count(config_.identities, identity) == 0) return;
  const std::lock_guard lock(mutex_);
  if (selected_endpoints_.size() == kMaxSelectedEndpointCount) selected_endpoints_.clear();
  selected_endpoints_.insert(endpoint);
}

void HepExporter::export_uplink(const EndpointId& endpoint, IdentityHash identity,
                                const sip::Peer& core, ByteView message) {
  if (is_selected(endpoint, message)) {
    send_packet(identity, gateway_address_, core.address, core.transport, message);
  }
}

void HepExporter::export_downlink(const EndpointId& endpoint, IdentityHash identity,
                                  const sip::Peer& core, ByteView message) {
  if (is_selected(endpoint, message)) {
    send_packet(identity, core.address, gateway_address_, core.transport, message);
  }
}

bool HepExporter::is_selected(const EndpointId& endpoint, ByteView message) {
  if (config_.identities.empty()) return true;
  if (const std::lock_guard lock(mutex_); selected_endpoints_.contains(endpoint)) return true;
  // The phone's own messages may all pass through another gateway.
  const sip::Message parsed = sip::parse_message(to_string_view(message));
  return std::ranges::any_of(
      std::array{sip::HeaderType::kFrom, sip::HeaderType::kTo}, [&](sip::HeaderType type) {
        const std::string_view uri = sip::parse_name_address(parsed.get_value(type)).uri;
        return std::ranges::count(identity_uris_, uri) > 0;
      });
}

void HepExporter::send_packet(IdentityHash identity, const SocketAddress& source,
                              const SocketAddress& destination, Transport transport,
                              ByteView message) {
  if (const std::lock_guard lock(mutex_);
      !rate_limiter_.try_acquire(net::read_monotonic_time(), identity)) {
    return dropped_count_.increment();
  }
  const auto packet = sip::encode_hep_packet(
      {source, destination, transport, net::read_wall_time(), config_.capture_id, message});
  const bool is_sent = packet && socket_.send_datagram(config_.collector, *packet) == 0;
  (is_sent ? sent_count_ : dropped_count_).increment();
}

}  // namespace sigedge::gateway

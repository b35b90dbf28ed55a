#include "proxy/trunk_connector.h"

#include "service/log.h"

namespace sigedge::proxy {

TrunkConnector::TrunkConnector(net::EventLoop& loop,
                               std::shared_ptr<const net::TlsContext> tls_context,
                               TrunkCallbacks callbacks)
    : loop_(loop),
      options_{.tls_context = std::move(tls_context),
               .peer_roles = {net::NodeRole::kGateway},
               .alpn = std::string(kTrunkAlpn),
               .max_message_size = kMaxTrunkMessageSize,
               .max_queued_bytes = kMaxTrunkQueueSize},
      callbacks_(std::move(callbacks)) {}

void TrunkConnector::set_gateways(TrunkAddresses addresses) {
  addresses_ = std::move(addresses);
  for (const auto& entry : addresses_) {
    if (!connections_.contains(entry)) connect_gateway(entry.first, entry.second);
  }
}

void TrunkConnector::remove_unlisted_connections() {
  std::erase_if(connections_, [&](const auto& entry) {
    return !addresses_.contains(entry.first) && !open_trunks_.contains(entry.second.trunk_id);
  });
}

bool TrunkConnector::send_message(TrunkId trunk_id, ByteView message) {
  const auto trunk = open_trunks_.find(trunk_id);
  return trunk != open_trunks_.end() && trunk->second->send_message(message);
}

std::size_t TrunkConnector::get_queued_byte_count(TrunkId trunk_id) const {
  const auto trunk = open_trunks_.find(trunk_id);
  return trunk == open_trunks_.end() ? 0 : trunk->second->get_queued_byte_count();
}

LoadSample TrunkConnector::sample_segments() {
  LoadSample sample;
  std::map<std::string_view, std::uint64_t> lost_counts;
  for (auto& [gateway, connection] : connections_) {
    if (!open_trunks_.contains(connection.trunk_id)) continue;
    const net::SegmentCounts counts = connection.channel->read_segment_counts();
    const net::SegmentCounts previous = std::exchange(connection.sampled_counts, counts);
    const std::uint32_t received_count = counts.received_count - previous.received_count;
    if (received_count == 0 || counts.received_count == 0) continue;
    sample.packet_count += received_count;
    sample.trunk_delay = std::min(sample.trunk_delay.value_or(Duration::max()), counts.queue_delay);
    sample.segment_count += received_count + (counts.sent_count - previous.sent_count);
    lost_counts[gateway.second] += counts.lost_count - previous.lost_count;
  }
  std::uint64_t max_lost_count = 0;
  for (const auto& [name, lost_count] : lost_counts) {
    sample.lost_segment_count += lost_count;
    max_lost_count = std::max(max_lost_count, lost_count);
  }
  if (lost_counts.size() > 1) sample.lost_segment_count -= max_lost_count;
  return sample;
}

void TrunkConnector::close_trunk(TrunkId trunk_id) {
  if (const auto trunk = open_trunks_.extract(trunk_id)) {
    service::log_warning("resetting trunk", {{"trunk_id", trunk_id}});
    trunk.mapped()->reconnect();
  }
}

void TrunkConnector::connect_gateway(const SocketAddress& address,
                                     const std::string& gateway_name) {
  Connection& connection = connections_[{address, gateway_name}];
  net::ChannelOptions options = options_;
  options.peer_name = gateway_name;
  net::ChannelCallbacks callbacks;
  callbacks.on_open = [this, &connection, address](const net::CertificateInfo& /*peer*/) {
    connection.trunk_id = ++last_trunk_id_;
    connection.sampled_counts = {};
    open_trunks_[connection.trunk_id] = connection.channel.get();
    service::log_info("trunk opened", {{"gateway", address}, {"trunk_id", connection.trunk_id}});
    callbacks_.on_open(connection.trunk_id);
  };
  callbacks.on_batch = callbacks_.on_batch;
  callbacks.on_message = [this, &connection](ByteView message) {
    callbacks_.on_message(connection.trunk_id, message);
  };
  callbacks.on_close = [this, &connection, address](const Error& reason) {
    service::log_warning("trunk closed", {{"gateway", address}, {"error", reason}});
    open_trunks_.erase(connection.trunk_id);
    callbacks_.on_close(connection.trunk_id);
  };
  connection.channel = std::make_unique<net::ChannelClient>(
      loop_, address, std::move(options), std::move(callbacks), [address](const Error& reason) {
        service::log_warning("cannot open trunk", {{"gateway", address}, {"error", reason}});
      });
}

}  // namespace sigedge::proxy

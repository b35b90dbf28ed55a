#include "proxy/gateways/trunk_connector.h"

#include "service/log.h"

namespace sigedge::proxy {

TrunkConnector::TrunkConnector(trunk::TrunkHub& hub,
                               std::shared_ptr<const net::TlsContext> tls_context)
    : hub_(hub),
      options_(trunk::make_channel_options(std::move(tls_context), {net::NodeRole::kGateway})) {}

void TrunkConnector::set_gateways(std::size_t worker_index, TrunkAddresses addresses) {
  hub_.get_loop().post([this, worker_index, addresses = std::move(addresses)] {
    if (worker_index == 0) addresses_ = addresses;  // Another worker's may be older.
    started_worker_indexes_.insert(worker_index);
    if (started_worker_indexes_.size() == hub_.get_worker_count()) connect_gateways();
  });
}

LoadSample TrunkConnector::sample_segments() {
  const std::scoped_lock lock(sample_mutex_);
  LoadSample sample;
  std::map<std::string, std::uint64_t> lost_counts;
  auto previous_counts = std::exchange(sampled_counts_, {});
  for (const auto& [id, gateway_name, counts] : hub_.list_samples()) {
    sampled_counts_[id] = counts;
    const net::SegmentCounts& previous = previous_counts[id];
    const std::uint32_t received_count = counts.received_count - previous.received_count;
    if (received_count == 0 || counts.received_count == 0) continue;
    sample.trunk_delay = std::min(sample.trunk_delay.value_or(Duration::max()), counts.queue_delay);
    sample.segment_count += received_count + (counts.sent_count - previous.sent_count);
    lost_counts[gateway_name] += counts.lost_count - previous.lost_count;
  }
  sample.packet_count = sample.segment_count;
  std::uint64_t max_lost_count = 0;
  for (const auto& [name, lost_count] : lost_counts) {
    sample.lost_segment_count += lost_count;
    max_lost_count = std::max(max_lost_count, lost_count);
  }
  if (lost_counts.size() > 1) sample.lost_segment_count -= max_lost_count;
  return sample;
}

void TrunkConnector::connect_gateways() {
  std::set<std::string_view> names;
  for (const GatewayKey& key : addresses_) {
    if (names.insert(key.second).second && !gateways_.contains(key))
      connect_link(key, gateways_[key].link, key.first, 0);
  }
  remove_unlisted_gateways();
}

void TrunkConnector::connect_link(const GatewayKey& key, Link& link, const SocketAddress& address,
                                  std::size_t worker_index) {
  const bool is_first = &link == &gateways_.at(key).link;
  net::ChannelOptions options = options_;
  options.peer_name = key.second;
  if (!is_first) options.alpn = trunk::kUnsharedAlpn;
  net::ChannelCallbacks callbacks;
  callbacks.on_open = [=, this, &link](const net::CertificateInfo& peer) {
    link.connection_id =
        hub_.add_connection(link.client->get_channel(), peer, worker_index, [this, key, &link] {
          link.client->reconnect();
          handle_close(key, link);
        });
    if (is_first && link.client->get_alpn() == trunk::kUnsharedAlpn) connect_unshared_links(key);
  };
  callbacks.on_message = [this, &link](ByteView message) {
    hub_.handle_message(link.connection_id, message);
  };
  callbacks.on_drain = [this, &link] { hub_.handle_drain(link.connection_id); };
  callbacks.on_close = [this, key, &link, address](const Error& reason) {
    service::log_warning("trunk closed", {{"gateway", address}, {"error", reason}});
    hub_.remove_connection(link.connection_id);
    handle_close(key, link);
  };
  link.client.emplace(
      hub_.get_loop(), address, std::move(options), std::move(callbacks),
      [address](const Error& reason) {
        service::log_warning("cannot open trunk", {{"gateway", address}, {"error", reason}});
      });
}

void TrunkConnector::connect_unshared_links(const GatewayKey& key) {
  for (const auto& [address, name] : addresses_) {
    if (name != key.second) continue;
    for (std::size_t index = address == key.first ? 1 : 0; index < hub_.get_worker_count();
         ++index) {
      connect_link(key, gateways_.at(key).unshared_links.emplace_back(), address, index);
    }
  }
}

// The first link negotiates the protocol again, because the gateway may have been upgraded.
void TrunkConnector::handle_close(const GatewayKey& key, Link& link) {
  link.connection_id = 0;
  Gateway& gateway = gateways_.at(key);
  if (&link != &gateway.link) return;
  for (std::list<Link>& links = gateway.unshared_links; !links.empty(); links.pop_front()) {
    if (links.front().connection_id != 0) hub_.remove_connection(links.front().connection_id);
  }
  removal_task_.schedule();
}

void TrunkConnector::remove_unlisted_gateways() {
  std::erase_if(gateways_, [&](const auto& entry) {
    return !addresses_.contains(entry.first) && entry.second.link.connection_id == 0;
  });
}

}  // namespace sigedge::proxy

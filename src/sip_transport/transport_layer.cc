#include "sip_transport/transport_layer.h"

#include <algorithm>

#include "service/log.h"
#include "sip/message/stun.h"

namespace sigedge::sip_transport {
namespace {

constexpr std::size_t kMaxConnectionCount = 1024;
constexpr std::size_t kReceiveBatchSize = 32;
// A busy gateway worker makes only a few hundred loop iterations per second.
constexpr int kMaxBatchesPerIteration = 16;

// Indexed by DeliveryOutcome.
constexpr std::array kDeliveryOutcomeNames = {"delivered", "unreachable", "queue_full",
                                              "unconfirmed"};

// Phones and NAT helpers send empty lines or zero bytes to keep a mapping open.
bool is_keepalive(std::string_view datagram) {
  using namespace std::string_view_literals;
  return datagram.find_first_not_of("\r\n\0"sv) == std::string_view::npos;
}

DeliveryOutcome get_datagram_outcome(int error_number) {
  if (error_number == 0) return DeliveryOutcome::kDelivered;
  return error_number == EAGAIN || error_number == ENOBUFS ? DeliveryOutcome::kQueueFull
                                                           : DeliveryOutcome::kUnreachable;
}

}  // namespace

Result<net::UdpSocket> bind_sip_socket(const SocketAddress& address, bool reuse_port) {
  return net::UdpSocket::bind(address, {reuse_port, kSocketBufferSize, kSocketBufferSize});
}

TransportLayer::TransportLayer(net::EventLoop& loop, net::UdpSocket socket,
                               service::MetricsRegistry& metrics, TransportCallbacks callbacks,
                               StreamTls tls)
    : loop_(loop),
      callbacks_(std::move(callbacks)),
      tls_(std::move(tls)),
      untrusted_source_count_(metrics.add_counter(
          "sigedge_sip_untrusted_sources_total",
          "SIP datagrams and connections that were ignored because of their source address.")),
      refused_connection_count_(
          metrics.add_counter("sigedge_sip_refused_connections_total",
                              "Incoming SIP connections that exceeded the connection limit.")),
      socket_(std::move(socket)),
      receiver_(net::kMaxUdpPayloadSize, kReceiveBatchSize),
      socket_watcher_(loop, socket_.get_descriptor(), {.readable = true},
                      [this](net::IoEvents) { receive_datagrams(); }) {
  for (std::size_t index = 0; index < delivery_counts_.size(); ++index) {
    delivery_counts_[index] = &metrics.add_counter("sigedge_sip_deliveries_total",
                                                   "SIP messages sent on UDP or TCP, by result.",
                                                   {{"result", kDeliveryOutcomeNames[index]}});
  }
}

void TransportLayer::accept_connection(net::FileDescriptor socket,
                                       const SocketAddress& remote_address) {
  if (!admit_source({remote_address, Transport::kTcp})) return;
  const ConnectionKey key(remote_address, Direction::kAccepted);
  // The kernel has ended an earlier connection with the same addresses.
  if (const auto previous = connections_.find(key); previous != connections_.end()) {
    previous->second.reset_connection({"the peer has connected again from the same port"});
  }
  if (connections_.size() >= kMaxConnectionCount || connections_.contains(key)) {
    refused_connection_count_.increment();
    return;
  }
  connections_.try_emplace(key, loop_, remote_address, std::move(socket),
                           make_stream_callbacks(remote_address, Direction::kAccepted), tls_);
  if (callbacks_.on_keepalive) callbacks_.on_keepalive({remote_address, Transport::kTcp});
}

void TransportLayer::maintain_connections(const SocketAddress& remote_address, std::size_t count) {
  MaintainedPeer& peer = maintained_peers_[remote_address];
  StreamCallbacks callbacks = make_stream_callbacks(remote_address, Direction::kOpened);
  callbacks.on_close = [this, &peer, remote_address](bool was_open) {
    if (was_open) {
      ++peer.lost_connection_count;
    } else if (!is_connected(remote_address) && callbacks_.on_connect_failure) {
      callbacks_.on_connect_failure(remote_address);
    }
  };
  while (peer.connections.size() < count) {
    peer.connections.emplace_back(loop_, remote_address,
                                  make_connect_options(/*is_persistent=*/true), callbacks);
  }
}

void TransportLayer::release_connections(const SocketAddress& remote_address) {
  fail_unsent_messages(remote_address);
  for (StreamConnection& connection : maintained_peers_.at(remote_address).connections) {
    connection.reset_connection({"the peer is no longer configured"});
  }
  maintained_peers_.erase(remote_address);
}

bool TransportLayer::is_connected(const SocketAddress& remote_address) const {
  if (const auto peer = maintained_peers_.find(remote_address); peer != maintained_peers_.end()) {
    if (std::ranges::any_of(peer->second.connections, &StreamConnection::is_open)) return true;
  }
  const auto connection = connections_.lower_bound({remote_address, Direction::kAccepted});
  return connection != connections_.end() && connection->first.first == remote_address &&
         connection->second.is_usable(net::read_monotonic_time());
}

std::size_t TransportLayer::count_open_maintained_connections() const {
  std::size_t count = 0;
  for (const auto& [address, peer] : maintained_peers_) {
    count += std::ranges::count_if(peer.connections, &StreamConnection::is_open);
  }
  return count;
}

std::uint32_t TransportLayer::count_lost_connections(const SocketAddress& remote_address) const {
  const auto peer = maintained_peers_.find(remote_address);
  return peer == maintained_peers_.end() ? lost_on_demand_connection_count_
                                         : peer->second.lost_connection_count;
}

Duration TransportLayer::measure_peer_backlog(MonotonicTime now) {
  std::map<IpAddress, Duration> delays;
  visit_connections([&](StreamConnection& connection) {
    if (!connection.is_open()) return;
    Duration& delay = delays[connection.get_remote_address().ip];
    delay = std::max(delay, connection.measure_peer_backlog(now));
  });
  Duration min_delay = delays.empty() ? 0s : Duration::max();
  for (const auto& [ip, delay] : delays) min_delay = std::min(min_delay, delay);
  return min_delay;
}

void TransportLayer::fail_unsent_messages(const SocketAddress& remote_address) {
  for (StreamConnection& connection : maintained_peers_.at(remote_address).connections) {
    connection.fail_unsent_messages();
  }
}

void TransportLayer::visit_connections(const std::function<void(StreamConnection&)>& visitor) {
  // `visitor` may erase its connection.
  for (auto entry = connections_.begin(); entry != connections_.end();) visitor((entry++)->second);
  for (auto& [address, peer] : maintained_peers_) std::ranges::for_each(peer.connections, visitor);
}

void TransportLayer::reset_connections(Duration min_stall_duration, const Error& reason) {
  visit_connections([&, now = net::read_monotonic_time()](StreamConnection& connection) {
    if (connection.get_stall_duration(now) >= min_stall_duration) {
      connection.reset_connection(reason);
    }
  });
}

void TransportLayer::discard_datagrams() {
  // This bound ends the loop during a flood. The kernel doubles the size of the buffer, and charges
  // it over 256 bytes for each datagram.
  constexpr std::size_t kMaxBatchCount = 2 * kSocketBufferSize / 256 / kReceiveBatchSize;
  for (std::size_t batch_index = 0; batch_index < kMaxBatchCount; ++batch_index) {
    if (receiver_.receive_batch(socket_).empty()) return;
  }
}

void TransportLayer::send_message(const sip::Peer& destination, OutgoingMessage message,
                                  std::size_t connection_hash) {
  DeliveryOutcome outcome = DeliveryOutcome::kQueueFull;
  if (!tls_.context &&
      sip::select_transport(destination.transport, message.content.size()) == Transport::kUdp) {
    outcome = get_datagram_outcome(socket_.send_datagram(destination.address, message.content));
  } else if (StreamConnection* connection =
                 select_connection(destination.address, connection_hash)) {
    return connection->send_message(std::move(message));
  }
  if (!message.is_probe) count_delivery(outcome);
  if (message.on_complete) message.on_complete(outcome, message.content);
}

void TransportLayer::count_delivery(DeliveryOutcome outcome) {
  delivery_counts_[static_cast<std::size_t>(outcome)]->increment();
}

void TransportLayer::receive_datagrams() {
  for (int batch_index = 0; batch_index < kMaxBatchesPerIteration; ++batch_index) {
    const auto datagrams = receiver_.receive_batch(socket_);
    for (const net::ReceivedDatagram& datagram : datagrams) {
      handle_datagram({datagram.source, Transport::kUdp}, datagram.payload);
    }
    if (datagrams.size() < kReceiveBatchSize) return;
  }
  socket_watcher_.report_backlog();
}

void TransportLayer::handle_datagram(const sip::Peer& source, ByteView datagram) {
  if (!admit_source(source)) return;
  if (const auto stun_response = sip::answer_stun_request(datagram, source.address)) {
    socket_.send_datagram(source.address, *stun_response);
  } else if (!is_keepalive(to_string_view(datagram))) {
    return callbacks_.on_frame(source, {sip::FrameType::kMessage, to_string_view(datagram)});
  }
  if (callbacks_.on_keepalive) callbacks_.on_keepalive(source);
}

bool TransportLayer::admit_source(const sip::Peer& source) {
  const bool is_cleartext = tls_.context && source.transport == Transport::kUdp;
  if (!is_cleartext && callbacks_.is_trusted_source(source)) return true;
  untrusted_source_count_.increment();
  service::log_warning("ignored SIP from a source that the configuration does not list",
                       {{"source", source.address},
                        {"transport", source.transport == Transport::kUdp ? "udp" : "tcp"}});
  return false;
}

StreamCallbacks TransportLayer::make_stream_callbacks(const SocketAddress& remote_address,
                                                      Direction direction) {
  return {.on_frame =
              [this, remote_address](const sip::Frame& frame) {
                callbacks_.on_frame({remote_address, Transport::kTcp}, frame);
              },
          .on_outcome = [this](DeliveryOutcome outcome) { count_delivery(outcome); },
          .on_close =
              [this, remote_address, direction](bool was_open) {
                if (was_open && direction == Direction::kOpened) ++lost_on_demand_connection_count_;
                connections_.erase({remote_address, direction});
                if (connections_.contains({remote_address, Direction::kAccepted}) ||
                    connections_.contains({remote_address, Direction::kOpened})) {
                  return;
                }
                if (callbacks_.on_connection_close) callbacks_.on_connection_close(remote_address);
              }};
}

ConnectOptions TransportLayer::make_connect_options(bool is_persistent) const {
  ConnectOptions options{.is_persistent = is_persistent, .tls = tls_};
  if (const IpAddress& ip = socket_.get_local_address().ip; !ip.is_wildcard()) {
    options.source_ip = ip;
  }
  return options;
}

StreamConnection* TransportLayer::select_connection(const SocketAddress& remote_address,
                                                    std::size_t hash) {
  if (const auto peer = maintained_peers_.find(remote_address); peer != maintained_peers_.end()) {
    std::deque<StreamConnection>& connections = peer->second.connections;
    const MonotonicTime now = net::read_monotonic_time();
    const std::size_t preferred_index = hash % connections.size();
    for (std::size_t offset = 0; offset < connections.size(); ++offset) {
      StreamConnection& connection = connections[(preferred_index + offset) % connections.size()];
      if (connection.is_usable(now)) return &connection;
    }
    return &connections[preferred_index];
  }
  if (const auto entry = connections_.lower_bound({remote_address, Direction::kAccepted});
      entry != connections_.end() && entry->first.first == remote_address) {
    return &entry->second;
  }
  if (connections_.size() >= kMaxConnectionCount) return nullptr;
  return &connections_
              .try_emplace({remote_address, Direction::kOpened}, loop_, remote_address,
                           make_connect_options(/*is_persistent=*/false),
                           make_stream_callbacks(remote_address, Direction::kOpened))
              .first->second;
}

}  // namespace sigedge::sip_transport

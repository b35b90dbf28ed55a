#include "sip_transport/transport_layer.h"

#include "service/log.h"
#include "sip/stun.h"

namespace sigedge::sip_transport {
namespace {

constexpr std::size_t kMaxConnectionCount = 1024;
constexpr std::size_t kReceiveBatchSize = 32;
// A busy gateway worker makes only a few hundred loop iterations per second.
constexpr int kMaxBatchesPerIteration = 16;
constexpr int kSocketBufferSize = 8 << 20;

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
                               service::MetricsRegistry& metrics, TransportCallbacks callbacks)
    : loop_(loop),
      callbacks_(std::move(callbacks)),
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
  if (connections_.size() >= kMaxConnectionCount || connections_.contains(remote_address)) {
    refused_connection_count_.increment();
    return;
  }
  connections_.try_emplace(remote_address, loop_, remote_address, std::move(socket),
                           make_stream_callbacks(remote_address));
}

void TransportLayer::maintain_connection(const SocketAddress& remote_address) {
  open_connection(remote_address, /*is_persistent=*/true);
}

bool TransportLayer::is_connected(const SocketAddress& remote_address) const {
  const auto connection = connections_.find(remote_address);
  return connection != connections_.end() && connection->second.is_open();
}

void TransportLayer::set_read_paused(bool is_paused) {
  for (auto& [address, connection] : connections_) connection.set_read_paused(is_paused);
}

void TransportLayer::send_message(const sip::Peer& destination, Bytes message,
                                  DeliveryCallback on_complete) {
  const auto complete_delivery = [&](DeliveryOutcome outcome, ByteView unsent_message) {
    count_delivery(outcome);
    if (on_complete) on_complete(outcome, unsent_message);
  };
  if (sip::select_transport(destination.transport, message.size()) == Transport::kUdp) {
    complete_delivery(get_datagram_outcome(socket_.send_datagram(destination.address, message)),
                      message);
  } else if (const auto entry = connections_.find(destination.address);
             entry != connections_.end()) {
    entry->second.send_message(std::move(message), std::move(on_complete));
  } else if (connections_.size() < kMaxConnectionCount) {
    open_connection(destination.address, /*is_persistent=*/false)
        .send_message(std::move(message), std::move(on_complete));
  } else {
    complete_delivery(DeliveryOutcome::kQueueFull, {});
  }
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
  if (!admit_source(source) || is_keepalive(to_string_view(datagram))) return;
  if (const auto stun_response = sip::answer_stun_request(datagram, source.address)) {
    socket_.send_datagram(source.address, *stun_response);
  } else {
    callbacks_.on_frame(source, {sip::FrameType::kMessage, to_string_view(datagram)});
  }
}

bool TransportLayer::admit_source(const sip::Peer& source) {
  if (callbacks_.is_trusted_source(source)) return true;
  untrusted_source_count_.increment();
  service::log_warning("ignored SIP from a source that the configuration does not list",
                       {{"source", source.address}});
  return false;
}

StreamCallbacks TransportLayer::make_stream_callbacks(const SocketAddress& remote_address) {
  return {.on_frame =
              [this, remote_address](const sip::Frame& frame) {
                callbacks_.on_frame({remote_address, Transport::kTcp}, frame);
              },
          .on_outcome = [this](DeliveryOutcome outcome) { count_delivery(outcome); },
          .on_close =
              [this, remote_address] {
                connections_.erase(remote_address);
                if (callbacks_.on_connection_close) callbacks_.on_connection_close(remote_address);
              }};
}

StreamConnection& TransportLayer::open_connection(const SocketAddress& remote_address,
                                                  bool is_persistent) {
  ConnectOptions options{.is_persistent = is_persistent};
  if (const IpAddress& ip = socket_.get_local_address().ip; !ip.is_wildcard()) {
    options.source_ip = ip;
  }
  return connections_
      .try_emplace(remote_address, loop_, remote_address, options,
                   make_stream_callbacks(remote_address))
      .first->second;
}

}  // namespace sigedge::sip_transport

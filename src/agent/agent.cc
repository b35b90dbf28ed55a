#include "agent/agent.h"

#include "service/descriptor_guard.h"
#include "sip_transport/config_values.h"

namespace sigedge::agent {
namespace {

void log_status(const client::ClientStatus& status) {
  constexpr std::array kConnectivityNames = {"connecting", "connected", "interrupted"};
  service::log_info("flow status changed",
                    {{"state", kConnectivityNames[static_cast<std::size_t>(status.connectivity)]},
                     {"flow", status.flow_id},
                     {"proxy", status.serving_address},
                     {"transport", status.transport == Transport::kTcp ? "tcp" : "udp"},
                     {"answering_routes", status.answering_route_count}});
}

}  // namespace

Result<std::unique_ptr<Agent>> Agent::create(net::EventLoop& loop, const AgentConfig& config,
                                             client::ConnectionOptions connection_options,
                                             service::MetricsRegistry& metrics) {
  const SocketAddress& address = config.listen_address;
  if (!sip_transport::is_concrete_address(address)) {
    return make_error(
        "listen address is {}, expected a non-wildcard host and a nonzero port, because SIP "
        "headers name it",
        to_string(address));
  }
  auto udp_socket = sip_transport::bind_sip_socket(address);
  if (!udp_socket) return udp_socket.error();
  auto tcp_socket = net::listen_tcp_socket(address);
  if (!tcp_socket) return tcp_socket.error();

  const client::HandshakeOptions& handshake = connection_options.handshake;
  const SecretKey device_key(
      compute_sha256({to_byte_view("sigedge device"), handshake.instance.bytes,
                      to_byte_view(handshake.tls_context->get_certificate_info().identity)}));
  std::unique_ptr<Agent> agent(new Agent(loop, {address, device_key, config.phone_ips},
                                         *std::move(udp_socket), *std::move(tcp_socket), metrics));
  auto connection = client::Connection::open(loop, std::move(connection_options),
                                             agent->make_connection_callbacks());
  if (!connection) return connection.error();
  agent->connection_ = *std::move(connection);
  return agent;
}

Agent::Agent(net::EventLoop& loop, sip::AgentOptions options, net::UdpSocket udp_socket,
             net::FileDescriptor tcp_socket, service::MetricsRegistry& metrics)
    : rules_(std::move(options)),
      metrics_(metrics),
      transport_(
          loop, std::move(udp_socket), metrics,
          {.is_trusted_source =
               [this](const sip::Peer& source) { return rules_.is_phone_ip(source.address.ip); },
           .on_frame = std::bind_front(&Agent::handle_uplink, this),
           .on_connection_close =
               [this](const SocketAddress& address) {
                 rules_.forget_socket({address, Transport::kTcp});
               }}),
      listener_(loop, std::move(tcp_socket),
                service::guard_descriptor_reserve(std::bind_front(
                    &sip_transport::TransportLayer::accept_connection, &transport_))),
      retransmitter_(loop, metrics, std::bind_front(&Agent::send_uplink, this)) {}

client::ConnectionCallbacks Agent::make_connection_callbacks() {
  client::ConnectionCallbacks callbacks;
  callbacks.on_message = std::bind_front(&Agent::handle_downlink, this);
  callbacks.on_send_complete = [this](std::uint64_t message_number, SendOutcome outcome) {
    metrics_.count_send(outcome);
    retransmitter_.handle_send_complete(message_number);
  };
  callbacks.on_status_change = [this](const client::ClientStatus& status) {
    rules_.set_connected(status.connectivity == client::Connectivity::kConnected);
    log_status(status);
  };
  callbacks.on_handshake_failure = [](const client::HandshakeFailure& failure) {
    service::log_warning("handshake failed", {{"error", failure.message}});
  };
  return callbacks;
}

void Agent::handle_uplink(const sip::Peer& source, const sip::Frame& frame) {
  sip::PhoneDecision decision = rules_.route_uplink(source, frame);
  metrics_.count_uplink(decision.outcome);
  if (decision.message.empty()) return;
  if (!decision.is_forwarded()) {
    transport_.send_message(decision.phone, std::move(decision.message));
  } else if (source.transport == Transport::kTcp) {
    retransmitter_.send_message(std::move(decision.message));
  } else {
    send_uplink(std::move(decision.message));
  }
}

void Agent::handle_downlink(ByteView message) {
  retransmitter_.handle_downlink(to_string_view(message));
  sip::PhoneDecision decision = rules_.route_downlink(to_string_view(message));
  metrics_.count_downlink(decision.outcome);
  if (!decision.is_forwarded()) {
    if (!decision.message.empty()) send_uplink(std::move(decision.message));
    return;
  }
  const Transport transport = decision.phone.transport;
  const sip::Status failure_status =
      sip::select_transport(transport, decision.message.size()) == transport
          ? sip::kUnavailable
          : sip::kMessageTooLarge;
  transport_.send_message(
      decision.phone, std::move(decision.message),
      [this, failure_status](sip_transport::DeliveryOutcome outcome, ByteView unsent_message) {
        if (outcome != sip_transport::DeliveryOutcome::kUnreachable) return;
        Bytes response = sip::answer_undelivered_request(
            sip::parse_message(to_string_view(unsent_message)), failure_status);
        if (!response.empty()) send_uplink(std::move(response));
      });
}

std::optional<std::uint64_t> Agent::send_uplink(Bytes message) {
  const auto message_number = connection_->send_message(std::move(message));
  if (message_number) return *message_number;
  metrics_.count_send(std::nullopt);
  return std::nullopt;
}

}  // namespace sigedge::agent

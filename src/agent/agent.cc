#include "agent/agent.h"

#include "crypto/system_random.h"
#include "service/descriptor_guard.h"
#include "sip/gateway/trusted_headers.h"
#include "sip/tokens/contact_alias.h"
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
  const std::string identity = handshake.tls_context->get_certificate_info().identity;
  const SecretKey device_key(compute_sha256(
      {to_byte_view("sigedge device"), handshake.instance.bytes, to_byte_view(identity)}));
  connection_options.waits_for_names = true;
  connection_options.find_token_owner = find_token_owner;
  const auto is_own_contact = [device_key](const sip::Uri& contact) {
    return sip::restore_host_alias(device_key, contact.host_port).has_value();
  };
  connection_options.create_binding_query = [is_own_contact](std::string_view flow_identity) {
    return sip::BindingQuery{sip::make_identity_uri(flow_identity, "sigedge.invalid"),
                             is_own_contact};
  };
  std::unique_ptr<Agent> agent(
      new Agent(loop, {address, device_key, config.phone_ips, get_system_random().generate_u64()},
                *std::move(udp_socket), *std::move(tcp_socket), metrics));
  auto connection = client::Connection::open(loop, std::move(connection_options),
                                             agent->make_connection_callbacks());
  if (!connection) return connection.error();
  agent->connection_ = *std::move(connection);
  if (!config.state_path.empty())
    agent->state_file_.emplace(loop, config.state_path, *agent->connection_);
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
                 if (invited_connections_.erase(address) == 0) return;
                 transactions_.handle_connection_close(net::read_monotonic_time());
                 update_timer();
               },
           .on_keepalive = [this](const sip::Peer& source) { rules_.record_keepalive(source); }}),
      listener_(loop, std::move(tcp_socket),
                service::guard_descriptor_reserve(std::bind_front(
                    &sip_transport::TransportLayer::accept_connection, &transport_))),
      timer_(loop, [this] { handle_timeout(); }) {
  add_transaction_metrics(metrics);
}

client::ConnectionCallbacks Agent::make_connection_callbacks() {
  client::ConnectionCallbacks callbacks;
  callbacks.on_message = std::bind_front(&Agent::handle_downlink, this);
  callbacks.on_send_complete = std::bind_front(&Agent::complete_send, this);
  callbacks.on_status_change = [this](const client::ClientStatus& status) {
    rules_.set_connected(status.connectivity == client::Connectivity::kConnected);
    if (state_file_) state_file_->handle_status_change();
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
  if (decision.is_forwarded()) {
    send_uplink(std::move(decision.message), source.transport);
  } else {
    transport_.send_message(decision.phone, std::move(decision.message));
  }
}

void Agent::handle_downlink(ByteView message) {
  sip::PhoneDecision decision = rules_.route_downlink(to_string_view(message));
  metrics_.count_downlink(decision.outcome);
  // The transaction layer decides whether a request for an unreachable phone fails at once.
  const bool is_unreachable =
      decision.outcome == sip::Outcome::kUnreachable && !decision.message.empty();
  if (decision.is_forwarded() || is_unreachable) {
    const bool is_admitted = transactions_.receive_message(
        net::read_monotonic_time(), sip::parse_message(to_string_view(message)),
        is_unreachable ? Transport::kTcp
                       : sip::select_transport(decision.phone.transport, decision.message.size()));
    update_timer();
    if (!is_admitted) return;
  }
  apply_downlink_decision(std::move(decision));
}

void Agent::apply_downlink_decision(sip::PhoneDecision decision) {
  if (!decision.is_forwarded()) return send_uplink(std::move(decision.message));
  const Transport transport = decision.phone.transport;
  const bool is_too_large = sip::select_transport(transport, decision.message.size()) != transport;
  if ((transport == Transport::kTcp || is_too_large) &&
      to_string_view(decision.message).starts_with("INVITE ")) {
    invited_connections_.insert(decision.phone.address);
  }
  transport_.send_message(
      decision.phone, std::move(decision.message),
      [this, is_too_large, phone = decision.phone](sip_transport::DeliveryOutcome outcome,
                                                   ByteView unsent_message) {
        if (outcome != sip_transport::DeliveryOutcome::kUnreachable) return;
        const auto fallback = rules_.find_fallback_connection();
        if (phone.transport == Transport::kTcp && fallback && fallback != phone) {
          return apply_downlink_decision(
              {{sip::Outcome::kForwarded, copy_bytes(unsent_message)}, *fallback});
        }
        const sip::Message request = sip::parse_message(to_string_view(unsent_message));
        send_uplink(is_too_large ? sip::answer_undelivered_request(request, sip::kMessageTooLarge)
                                 : sip::answer_undelivered_request(request, sip::kUnavailable,
                                                                   sip::kPhoneSilentHeader));
      });
}

void Agent::send_uplink(Bytes message, Transport source_transport) {
  if (message.empty()) return;
  transactions_.send_message(net::read_monotonic_time(), source_transport, std::move(message));
  update_timer();
}

void Agent::complete_send(std::uint64_t message_number, SendOutcome outcome) {
  metrics_.count_send(outcome);
  transactions_.complete_send(net::read_monotonic_time(), message_number, outcome);
  update_timer();
}

void Agent::handle_timeout() {
  transactions_.handle_timeout(net::read_monotonic_time());
  update_timer();
}

void Agent::update_timer() { timer_.start_at(transactions_.get_next_deadline()); }

void Agent::add_transaction_metrics(service::MetricsRegistry& metrics) {
  service::Counter& retransmission_count = metrics.add_counter(
      "sigedge_agent_retransmissions_total", "SIP messages that the agent's timers repeated.");
  service::Counter& overflow_count = metrics.add_counter(
      "sigedge_agent_retransmission_overflows_total",
      "Messages for which the agent kept no state because the transaction table was full.");
  service::Counter& absorbed_count =
      metrics.add_counter("sigedge_agent_absorbed_requests_total",
                          "Repeated requests that were not sent to the phone again.");
  service::Counter& refused_count =
      metrics.add_counter("sigedge_agent_refused_requests_total",
                          "Requests for the phone that were refused because the table was full.");
  metrics.add_scrape_hook([&, this] {
    absorbed_count.set_total(connection_->get_counters().requests.absorbed_count);
    refused_count.set_total(connection_->get_counters().requests.refused_count);
    retransmission_count.set_total(transactions_.get_statistics().retransmission_count);
    overflow_count.set_total(transactions_.get_statistics().overflow_count);
  });
}

std::optional<std::uint64_t> Agent::send_on_flow(Bytes message) {
  if (const auto number = connection_->send_message(std::move(message))) return *number;
  metrics_.count_send(std::nullopt);
  return std::nullopt;
}

void Agent::send_to_phone(ByteView message) {
  sip::PhoneDecision decision = rules_.route_downlink(to_string_view(message));
  if (decision.alternative_phone) {
    transport_.send_message(*decision.alternative_phone, std::move(decision.alternative_message));
  }
  apply_downlink_decision(std::move(decision));
}

}  // namespace sigedge::agent

#pragma once

#include <memory>

#include "agent/config.h"
#include "agent/retransmitter.h"
#include "client/connection.h"
#include "sip/agent_rules.h"
#include "sip_transport/message_metrics.h"
#include "sip_transport/transport_layer.h"

namespace sigedge::agent {

// Joins a local phone's SIP sockets to one flow through the stateless proxy rules.
class Agent {
 public:
  static Result<std::unique_ptr<Agent>> create(net::EventLoop& loop, const AgentConfig& config,
                                               client::ConnectionOptions connection_options,
                                               service::MetricsRegistry& metrics);

  [[nodiscard]] const client::Connection& get_connection() const { return *connection_; }

 private:
  Agent(net::EventLoop& loop, sip::AgentOptions options, net::UdpSocket udp_socket,
        net::FileDescriptor tcp_socket, service::MetricsRegistry& metrics);

  client::ConnectionCallbacks make_connection_callbacks();
  void handle_uplink(const sip::Peer& source, const sip::Frame& frame);
  void handle_downlink(ByteView message);
  std::optional<std::uint64_t> send_uplink(Bytes message);

  sip::AgentRules rules_;
  sip_transport::MessageMetrics metrics_;
  sip_transport::TransportLayer transport_;
  net::TcpListener listener_;
  Retransmitter retransmitter_;
  std::unique_ptr<client::Connection> connection_;
};

}  // namespace sigedge::agent

#pragma once

#include <set>

#include <memory>

#include "agent/config.h"
#include "agent/state_file.h"
#include "client/driver/connection.h"
#include "sip/phone/agent_rules.h"
#include "sip/phone/agent_transactions.h"
#include "sip_transport/message_metrics.h"
#include "sip_transport/transport_layer.h"

namespace sigedge::agent {

// Joins a local phone's SIP sockets to one flow through the proxy rules and the transaction layer.
class Agent final : private sip::AgentTransactionOutput {
 public:
  static Result<std::unique_ptr<Agent>> create(net::EventLoop& loop, const AgentConfig& config,
                                               client::ConnectionOptions connection_options,
                                               service::MetricsRegistry& metrics);

  [[nodiscard]] client::Connection& get_connection() { return *connection_; }
  [[nodiscard]] bool is_saving_first_flow() const {
    return state_file_ && state_file_->is_first_write_pending();
  }

 private:
  Agent(net::EventLoop& loop, sip::AgentOptions options, net::UdpSocket udp_socket,
        net::FileDescriptor tcp_socket, service::MetricsRegistry& metrics);

  client::ConnectionCallbacks make_connection_callbacks();
  void handle_uplink(const sip::Peer& source, const sip::Frame& frame);
  void handle_downlink(ByteView message);
  void apply_downlink_decision(sip::PhoneDecision decision);
  void send_uplink(Bytes message, Transport source_transport = Transport::kUdp);
  void complete_send(std::uint64_t message_number, SendOutcome outcome);
  void handle_timeout();
  void update_timer();
  void add_transaction_metrics(service::MetricsRegistry& metrics);

  std::optional<std::uint64_t> send_on_flow(Bytes message) override;
  void send_to_phone(ByteView message) override;

  sip::AgentRules rules_;
  std::set<SocketAddress> invited_connections_;  // TCP connections that have carried an INVITE.
  sip_transport::MessageMetrics metrics_;
  sip_transport::TransportLayer transport_;
  net::TcpListener listener_;
  sip::AgentTransactions transactions_{*this};
  net::Timer timer_;
  std::unique_ptr<client::Connection> connection_;
  std::optional<StateFile> state_file_;
};

}  // namespace sigedge::agent

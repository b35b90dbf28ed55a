#pragma once

#include "client/client.h"
#include "simulator/proxy_process.h"
#include "simulator/world.h"

namespace sigedge::simulator {

// Runs a client::Client. A handshake is a delayed call of the proxy's FlowIssuer, without TLS.
class PhoneProcess final : public Process, private client::ClientOutput {
 public:
  PhoneProcess(World& world, Host& host);

  // Returns the message's index in the MessageChecker.
  std::size_t send_message(std::size_t size);
  void receive_packet(const Packet& packet);
  void handle_network_change();
  // Requires that the process is killed next.
  void close_flow() { client_.close_flow(); }
  [[nodiscard]] client::ClientStatus get_status() const { return client_.get_status(); }
  // Whether it is connected on a transport that suits its path, and no route is still being probed.
  [[nodiscard]] bool is_ready() const;

 private:
  void send_datagram(const SocketAddress& destination, Transport transport,
                     ByteView datagram) override;
  void start_handshake(const client::HandshakeRequest& request) override;
  void deliver_message(ByteView message) override;
  void complete_send(std::uint64_t message_number, SendOutcome outcome) override;

  void finish_admission_check(std::uint64_t handshake_number, Host& proxy);
  void finish_handshake(std::uint64_t handshake_number, const HandshakeResult& result);
  void update_timer() { timer_.set_deadline(client_.get_next_deadline()); }

  World& world_;
  Host& host_;
  client::ClientOptions options_;
  client::Client client_;
  DeadlineTimer timer_;
  std::uint64_t handshake_number_ = 0;  // Of the running or the next handshake.
  bool has_received_grant_ = false;
  std::map<std::uint64_t, std::size_t> message_indexes_;  // By message number.
};

}  // namespace sigedge::simulator

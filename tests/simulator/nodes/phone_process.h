#pragma once

#include "client/client.h"
#include "simulator/nodes/proxy_process.h"
#include "simulator/world.h"
#include "sip/phone/request_filter.h"

namespace sigedge::simulator {

// Runs a client::Client and a sip::RequestFilter, under an application that answers every request
// with 200. A handshake is a delayed call of the proxy's FlowIssuer, without TLS.
class PhoneProcess final : public Process, private client::ClientOutput {
 public:
  // Usually resumes a flow that an earlier process has saved.
  PhoneProcess(World& world, Host& host, bool is_clone = false);

  // Returns the message's index in the MessageChecker.
  std::size_t send_message(std::size_t size);
  void receive_packet(const Packet& packet);
  void handle_network_change();
  // Corresponds to client::Session::handle_stream_close().
  void handle_stream_loss(const SocketAddress& address);
  void save_flow();
  // For `duration`, a second client resumes a saved flow at the same address, and sends half of the
  // messages. It neither handshakes nor accepts a message.
  void start_clone(Duration duration);
  // Requires that the process is killed next.
  void close_flow() { client_.close_flow(host_.read_clock()); }
  [[nodiscard]] client::ClientStatus get_status() const { return client_.get_status(); }
  // Whether it is connected on a transport that suits its path, and no route is still being probed.
  [[nodiscard]] bool is_ready() const;

 private:
  struct QueuedMessage {
    Bytes content;
    std::optional<std::size_t> index;  // In the MessageChecker, unless it is a repeated response.
    MessagePriority priority{};
  };

  struct PendingMessage {
    std::size_t index = 0;
    std::optional<MonotonicTime> first_sent_at;
    bool is_overdue = false;
  };

  void send_datagram(const SocketAddress& destination, Transport transport,
                     ByteView datagram) override;
  void start_handshake(const client::HandshakeRequest& request) override;
  bool can_accept_message(ByteView /*message*/) override { return !is_clone_; }
  void deliver_message(ByteView message) override;
  void complete_send(std::uint64_t message_number, SendOutcome outcome) override;

  void resume_flow();
  void process_packet(const Packet& packet);
  void finish_admission_check(std::uint64_t handshake_number, Host& proxy);
  void finish_handshake(std::uint64_t handshake_number, const HandshakeResult& result);
  void handle_timeout();
  // Follows every call of the Client, which its output must not call.
  void finish_client_call();

  World& world_;
  Host& host_;
  bool is_clone_;
  bool has_stopped_ = false;  // Only a clone stops before its host's process.
  std::vector<std::unique_ptr<PhoneProcess>> clones_;
  std::map<std::pair<FlowId, ClientEpoch>, std::uint64_t> highest_sent_numbers_;
  client::ClientOptions options_;
  client::Client client_;
  sip::RequestFilter filter_;
  DeadlineTimer timer_;
  std::uint64_t handshake_number_ = 0;  // Of the running or the next handshake.
  bool has_received_grant_ = false;
  std::deque<QueuedMessage> queued_messages_;
  std::map<std::uint64_t, PendingMessage> pending_messages_;  // By message number.
};

}  // namespace sigedge::simulator

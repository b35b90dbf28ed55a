#pragma once

#include <map>
#include <vector>

#include "gateway/core_pool.h"
#include "gateway/drain_policy.h"
#include "gateway/relay.h"
#include "simulator/world.h"

namespace sigedge::simulator {

// Runs a gateway worker's Relay, CorePool and WorkerActivity, with modelled TCP connections to the
// core.
class GatewayWorker final : private gateway::RelayOutput, private gateway::CorePoolOutput {
 public:
  GatewayWorker(World& world, Host& host, GatewayWorkerId id);

  // Returns the message's index in the MessageChecker.
  std::size_t send_message(const Host& phone, std::size_t size);
  void accept_stream(Stream& stream);
  void start_drain() { relay_.start_drain(host_.read_clock()); }
  [[nodiscard]] MonotonicTime get_last_busy_time() const { return last_busy_time_; }

 private:
  struct UnsentMessage {
    MessageKey key;
    std::string identity;
    Bytes content;
    MonotonicTime deadline;
  };

  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;
  void deliver_message(const gateway::UplinkMessage& message) override;
  void complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes message) override;

  void open_connections(const SocketAddress& node) override { unsent_messages_[node]; }
  void close_connections(const SocketAddress& node) override { withdraw_unsent_messages(node); }
  void send_probe(const SocketAddress& node) override;
  void report_node_state(const SocketAddress& node, gateway::CoreNodeState state) override;
  void withdraw_unsent_messages(const SocketAddress& node) override;
  void set_core_reachable(bool is_reachable) override;

  void handle_tick();
  void write_unsent_messages(const SocketAddress& node);
  // Runs `task` after one round trip to the core.
  void post_core_reply(Task task);
  void update_timer() { timer_.set_deadline(relay_.get_next_deadline()); }

  World& world_;
  Host& host_;
  std::uint16_t index_;
  gateway::Relay relay_;
  gateway::CorePool pool_{Transport::kTcp, *this};
  gateway::WorkerActivity activity_;
  DeadlineTimer timer_;
  std::vector<Stream*> trunks_;                           // By TrunkId.
  std::map<std::uint64_t, std::size_t> message_indexes_;  // By message number.
  std::map<SocketAddress, std::vector<UnsentMessage>> unsent_messages_;
  MonotonicTime last_busy_time_;
  // In simulated time.
  Duration last_tick_at_;
  Duration running_since_;  // Without a pause.
};

}  // namespace sigedge::simulator

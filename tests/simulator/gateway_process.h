#pragma once

#include "gateway/relay.h"
#include "simulator/world.h"

namespace sigedge::simulator {

// Runs one gateway::Relay, with a core that confirms each message after a short delay.
class GatewayProcess final : public Process, private gateway::RelayOutput {
 public:
  GatewayProcess(World& world, Host& host);

  // Returns the message's index in the MessageChecker.
  std::size_t send_message(const Host& phone, std::size_t size);
  void accept_stream(Stream& stream) override;
  void start_drain() override;

 private:
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;
  void deliver_message(const gateway::UplinkMessage& message) override;
  void complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes message) override;

  void exit_if_idle();
  void update_timer() { timer_.set_deadline(relay_.get_next_deadline()); }

  World& world_;
  Host& host_;
  gateway::Relay relay_;
  DeadlineTimer timer_;
  std::vector<Stream*> trunks_;                           // By TrunkId.
  std::map<std::uint64_t, std::size_t> message_indexes_;  // By message number.
  MonotonicTime last_busy_at_;
  std::uint64_t duplicate_count_ = 0;  // As of `last_busy_at_`, while draining.
};

}  // namespace sigedge::simulator

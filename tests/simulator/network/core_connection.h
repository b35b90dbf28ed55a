#pragma once

#include "gateway/worker_types.h"
#include "simulator/network/stream.h"

namespace sigedge::simulator {

// A gateway worker's TCP connection to one core node, with the outcomes and the timeouts of
// sip_transport::StreamConnection. An empty message of the node is one TCP acknowledgement.
class CoreConnection {
 public:
  struct Callbacks {
    std::function<void(ByteView text)> on_message;
    std::function<void(const gateway::CoreMessage&, gateway::DeliveryOutcome)> on_complete;
    std::function<void(ByteView text)> on_write;  // The message can no longer be withdrawn.
    Task on_connect_failure;
  };

  CoreConnection(World& world, Host& gateway, std::size_t worker_index, Host& node,
                 Callbacks callbacks);

  void send_message(gateway::CoreMessage message);
  void fail_unsent_messages() { fail_expired_messages(kNoDeadline); }
  // Discards the messages that the node has not received, unless it has stalled for less.
  void reset_connection(Duration min_stall_duration);
  // Call it periodically.
  void check_timeouts();
  [[nodiscard]] std::uint32_t get_loss_count() const { return loss_count_; }

 private:
  void handle_acknowledgement();
  void handle_close(bool was_open);
  void write_unsent_messages();
  void fail_expired_messages(MonotonicTime time);

  Host& gateway_;
  Callbacks callbacks_;
  StreamClient client_;
  std::deque<gateway::CoreMessage> unsent_messages_;
  std::deque<gateway::CoreMessage> unacknowledged_messages_;
  MonotonicTime last_progress_at_;
  std::uint32_t loss_count_ = 0;
};

}  // namespace sigedge::simulator

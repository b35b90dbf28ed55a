#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <memory>
#include <vector>

#include "gateway/downlink_throttle.h"
#include "gateway/relay.h"
#include "net/message_channel.h"
#include "service/node.h"
#include "sip/transaction_sender.h"

namespace sigedge::gateway {

// As in RelayOutput.
struct RelayCallbacks {
  std::function<void(const UplinkMessage& message)> on_message;
  std::function<void(ByteView message)> on_transmission;
  // `outcome` is empty if the Relay refused the message.
  std::function<void(const sip::TransactionKey& key, std::optional<SendOutcome> outcome)>
      on_send_complete;
  // Whether to stop reading the core's connections, as DownlinkThrottle decides.
  std::function<void(bool is_throttled)> on_throttle_change;
};

// Runs a Relay on an event loop, with TLS trunks, a timer and metrics.
class RelayDriver final : private RelayOutput {
 public:
  RelayDriver(net::EventLoop& loop, service::Node& node, std::uint16_t worker_index,
              std::uint16_t worker_count, net::FileDescriptor trunk_listener,
              RelayCallbacks callbacks);

  // These three take effect at the end of the loop iteration, so RelayCallbacks may call them.
  void queue_message(sip::FlowMessage message);
  void confirm_delivery(const MessageKey& key);
  void cancel_delivery(const MessageKey& key);

  void count_core_request() { throttle_.count_core_request(); }
  void set_core_reachable(bool is_reachable);
  void start_drain();
  [[nodiscard]] bool has_trunk() const { return relay_.has_trunk(); }
  [[nodiscard]] IdentityHash find_identity(const EndpointId& endpoint) const {
    return relay_.find_identity(endpoint);
  }
  // Updates the metrics, and returns their source.
  RelayStatistics publish_statistics();

 private:
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  [[nodiscard]] TrunkVersion get_trunk_version(TrunkId trunk_id) const override;
  [[nodiscard]] std::size_t get_queued_byte_count(TrunkId trunk_id) const override;
  void close_trunk(TrunkId trunk_id) override;
  void deliver_message(const UplinkMessage& message) override;
  void complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes message) override;
  void report_transmission(std::uint64_t message_number, ByteView message) override;

  net::ChannelServerCallbacks make_trunk_callbacks();
  // Returns the `now` argument for a call of the Relay, and schedules the flush that follows it.
  MonotonicTime prepare_relay_call();
  void flush_queues();

  RelayCallbacks callbacks_;
  Relay relay_;
  net::ChannelServer trunks_;
  std::vector<sip::FlowMessage> queued_messages_;
  absl::flat_hash_map<std::uint64_t, sip::TransactionKey> keys_by_message_number_;
  std::vector<MessageKey> queued_confirmations_;
  std::vector<MessageKey> queued_cancellations_;
  DownlinkThrottle throttle_;
  bool is_throttled_ = false;
  net::DeferredTask flush_task_;
  net::Timer timer_;

  service::Gauge& trunk_count_;
  service::Gauge& pending_send_count_;
  service::Counter& retransmission_count_;
  service::Counter& second_copy_count_;
  service::Counter& redirected_fragment_count_;
  service::Counter& duplicate_fragment_count_;
  service::Counter& rejected_fragment_count_;
  service::Counter& trunk_overflow_count_;
};

}  // namespace sigedge::gateway

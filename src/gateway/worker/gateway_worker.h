#pragma once

#include <absl/container/flat_hash_map.h>

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "gateway/cells/cell_router.h"
#include "gateway/core/bye_failover.h"
#include "gateway/core/connection_selector.h"
#include "gateway/core/deferred_cancels.h"
#include "gateway/core/registration_pacer.h"
#include "gateway/core/request_queue.h"
#include "gateway/drain_policy.h"
#include "gateway/local_responses.h"
#include "gateway/relay/relay.h"
#include "gateway/worker/pushed_calls.h"
#include "gateway/worker/unaddressed_requests.h"
#include "gateway/worker/worker_metrics.h"
#include "gateway/worker_types.h"
#include "protocol/records/membership.h"
#include "protocol/records/revocations.h"
#include "sip/gateway/gateway_transactions.h"

namespace sigedge::gateway {

// One thread's share of a gateway. It joins a Relay to the core through the proxy rules, the
// transaction layer and the core pool, and decides when a message is acknowledged or reported as
// not sent (P5). It performs no I/O and reads no clock. `now` must not decrease. Not thread-safe.
//
// Call finish_batch() after any other calls, before waiting for input.
class GatewayWorker final : private RelayOutput,
                            private RequestQueueOutput,
                            private CorePoolOutput,
                            private CellRouterOutput,
                            private sip::GatewayTransactionOutput {
 public:
  // `random`, `metrics` and `output` must outlive the worker. Of `output`, it calls only
  // get_cell_links().
  GatewayWorker(MonotonicTime now, GatewayWorkerOptions options,
                std::shared_ptr<const KeyRing> key_ring, RandomSource& random,
                service::MetricsRegistry& metrics, GatewayWorkerOutput& output);

  // Requires at least one member, and precedes any other call.
  void set_core_members(MonotonicTime now, std::span<const CoreMember> members);
  void set_key_ring(std::shared_ptr<const KeyRing> key_ring);
  void set_revocations(std::shared_ptr<const Revocations> revocations);
  void set_gateways(std::span<const GatewayMember> gateways);
  void start_drain(MonotonicTime now);

  // These four are as in CellRouter and CellServer.
  void set_cell_map(MonotonicTime now, std::shared_ptr<const CellMap> map);
  void handle_link_accept(MonotonicTime now, CellLinkId link_id, CellId cell);
  void handle_link_message(MonotonicTime now, CellLinkId link_id, ByteView message);
  void handle_link_close(MonotonicTime now, CellLinkId link_id);

  // These four are as in Relay.
  void handle_trunk_open(MonotonicTime now, TrunkId trunk_id,
                         std::optional<ProxyId> certified_id = {},
                         PeerRole role = PeerRole::kProxy);
  void handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message);
  void handle_trunk_close(MonotonicTime now, TrunkId trunk_id);
  void prefetch_for_trunk_message(ByteView message) const;

  [[nodiscard]] bool is_core(const sip::Peer& source) const;
  // Requires is_core(source).
  void handle_core_frame(MonotonicTime now, const sip::Peer& source, const sip::Frame& frame);
  void handle_probe_response(MonotonicTime now, const ProbeResponse& response);
  void handle_shared_response(MonotonicTime now, const sip::TransactionKey& key,
                              std::uint16_t status_code) {
    transactions_.record_shared_response(key, status_code);
    registrations_.record_response(now, key);
  }
  // An attempt to connect has failed, and `node` has no open connection.
  void handle_connect_failure(const SocketAddress& node);
  // Call it once for each CoreMessage with an ID.
  void complete_delivery(MonotonicTime now, DeliveryId id, DeliveryOutcome outcome);

  // How long the core's messages wait for this worker's link, in the core's own sockets.
  void set_core_send_delay(Duration delay) { core_send_delay_ = delay; }

  void handle_timeout(MonotonicTime now);
  // Sends the acknowledgements and downlink messages that the preceding calls have queued.
  // `has_unread_input` says that the batch has not emptied every socket.
  void finish_batch(MonotonicTime now, bool has_unread_input = false);
  // Any other call may change the result.
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  [[nodiscard]] bool has_trunk() const { return relay_.has_trunk(); }
  [[nodiscard]] bool has_queued_requests() const { return !requests_.is_empty(); }
  [[nodiscard]] const CorePool& get_core_pool() const { return pool_; }
  [[nodiscard]] MonotonicTime get_last_busy_time() const { return last_busy_time_; }
  [[nodiscard]] IdentityHash find_identity(const EndpointId& endpoint) const {
    return relay_.find_identity(endpoint);
  }

 private:
  // Where a second copy of a message is harmless with every core.
  enum class Repeatability : std::uint8_t { kNone, kSameNode, kAnyNode };

  // A phone's message or a probe, on its way to the core.
  struct Delivery {
    std::optional<MessageKey> key;  // Empty for a probe.
    IdentityHash identity{};
    std::size_t size = 0;
    MonotonicTime deadline;
    SocketAddress node;
    CoreNodeId node_id{};                            // For the AckFrame.
    std::optional<sip::TransactionKey> transaction;  // Set for a request.
    ProxyId proxy_id{};  // Through which it can take a detour; 0 if it has taken one.
    Repeatability repeatability{};
    bool is_abandoned = false;  // It has counted as kUnconfirmed before its outcome.
  };

  struct Confirmation {
    MessageKey key;
    CoreNodeId core_node{};  // As in AckFrame.
  };

  struct QueuedMessage : sip::FlowMessage {
    MonotonicTime queued_at;
  };

  // gateway_worker_cells.cc
  // Returns whether another cell now delivers `message`. If that is gone, it redirects `decision`.
  bool try_forward_to_cell(const UplinkMessage& message, sip::UplinkDecision& decision);
  void report_forwarding(ByteView content) override;
  [[nodiscard]] LinkStatus make_link_status() const;

  // gateway_worker_uplink.cc
  static Repeatability get_repeatability(const sip::Message& request);
  void deliver_message(const UplinkMessage& message) override {
    requests_.submit_phone_message(now_, message);
  }
  void route_phone_message(const UplinkMessage& message) override;
  void discard_phone_message(const MessageKey& key) override {
    queued_cancellations_.push_back(key);
  }
  void forward_response(sip::UplinkDecision decision, Delivery delivery);
  // Returns whether another gateway now delivers `message`.
  bool try_detour(const UplinkMessage& message, const sip::UplinkDecision& decision);
  std::optional<Detour> select_detour(const UplinkMessage& message,
                                      const sip::UplinkDecision& decision);
  void release_stalled_deliveries();
  void forward_request(const UplinkMessage& message, const sip::Message& request,
                       sip::UplinkDecision decision, Delivery delivery);
  void copy_cancel_to_other_nodes(const Delivery& delivery, const sip::Message& request,
                                  CoreMessage cancel);
  // Returns the node that has the transaction of `request`, if no other may get it.
  std::optional<SocketAddress> find_transaction_node(const EndpointId& endpoint,
                                                     const sip::Message& request);
  [[nodiscard]] sip::NextHop select_next_hop(const UplinkMessage& message,
                                             const sip::Message& request,
                                             const sip::UplinkDecision& decision);
  [[nodiscard]] sip::NextHop make_next_hop(const SocketAddress& node,
                                           std::size_t message_size) const;
  // Returns nothing, and completes `delivery`, if its identity's share is exhausted.
  std::optional<CoreMessage> start_uplink(const Delivery& delivery, Bytes content);
  void complete_uplink(const Delivery& delivery, DeliveryOutcome outcome);
  void await_retransmission(const Delivery& delivery);
  [[nodiscard]] bool should_leave_to_majority(const UplinkMessage& message,
                                              const sip::Message& request);
  void report_response(const sip::FirstResponse& response) override;
  void resend_unanswered_byes();
  void send_deferred_cancels();
  void release_registrations();
  void send_ready_requests();

  // gateway_worker_downlink.cc
  void route_core_frame(const sip::Peer& source, const sip::Frame& frame) override;
  void send_refusal(const sip::Peer& source, const sip::Message& request,
                    int admitted_percent) override;
  bool may_have_moved_emergency_call(const EndpointId& endpoint, ByteView response_content);
  void share_response(const EndpointId& endpoint, ByteView content);
  void send_to_phone(const EndpointId& endpoint, Bytes message);
  bool send_on_flow(sip::FlowMessage message) override;
  void submit_downlink(QueuedMessage message);
  void report_transmission(std::uint64_t message_number, ByteView message) override;
  void report_path(const PathReport& path) override;
  void resume_pushed_calls(const EndpointId& endpoint) override;
  void report_search(std::uint64_t message_number) override {
    cells_.report_search(message_number);
  }
  void report_presence(std::uint32_t query_number, bool is_present) override {
    cells_.get_presence_queries().record_report(query_number, is_present);
  }
  void complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes message) override;
  // `outcome` is empty if the Relay refused the message.
  void complete_downlink(const sip::TransactionKey& key, std::optional<SendOutcome> outcome,
                         Bytes content) override;
  // Does nothing for a response or an ACK.
  void answer_core_request(ByteView forwarded_message, const LocalResponse& response);

  // gateway_worker.cc
  bool send_trunk_message(TrunkId trunk_id, ByteView message) override;
  void close_trunk(TrunkId trunk_id) override;
  [[nodiscard]] TrunkLoad get_trunk_load(TrunkId trunk_id) const override;
  void open_connections(const SocketAddress& node) override;
  void close_connections(const SocketAddress& node) override;
  void send_probe(const SocketAddress& node) override;
  void report_node_state(const SocketAddress& node, CoreNodeState state) override;
  void withdraw_unsent_messages(const SocketAddress& node) override;
  void set_core_reachable(bool is_reachable) override;
  DeliveryId add_delivery(const Delivery& delivery);
  void handle_tick();
  void update_probe_status();

  const GatewayWorkerOptions options_;
  RandomSource& random_;
  GatewayWorkerOutput& output_;
  WorkerMetrics metrics_;
  Relay relay_;
  CellRouter cells_;
  sip::GatewayRules rules_;
  sip::GatewayTransactions transactions_{*this};
  CorePool pool_;
  CoreProbes probes_;
  ConnectionSelector connection_selector_;
  RegistrationPacer registrations_;
  RequestQueue requests_{*this};
  WorkerActivity activity_;
  ByeFailover bye_failover_;
  DeferredCancels deferred_cancels_;
  PushedCalls pushed_calls_;
  UnaddressedRequests unaddressed_requests_;
  Duration core_send_delay_{};

  absl::flat_hash_map<DeliveryId, Delivery> deliveries_;
  DeliveryId last_delivery_id_ = 0;
  FairPool uplink_bytes_{sip_transport::kQueuedByteLimits};  // Of `deliveries_`.
  absl::flat_hash_map<std::uint64_t, sip::TransactionKey> keys_by_message_number_;
  // All copies of a message take one way, so that one gateway can suppress duplicates (I8).
  struct MessageDetour {
    Detour detour;
    bool has_stalled_copy = false;  // This worker's kernel may still deliver one.
  };
  ExpiringMap<PeerMessageId, MessageDetour> detours_{timing::kSendTimeout};
  // Repeatable messages that may have reached the core, and when their senders time out.
  ExpiringMap<PeerMessageId, MonotonicTime> unconfirmed_messages_{timing::kSendTimeout};
  // For the Relay, which its own output must not call.
  std::vector<QueuedMessage> queued_messages_;
  std::vector<Confirmation> queued_confirmations_;
  std::vector<MessageKey> queued_cancellations_;

  std::shared_ptr<const Revocations> revocations_;  // Null until etcd has answered.
  bool has_other_gateway_ = false;
  bool is_draining_ = false;
  MonotonicTime now_;
  MonotonicTime last_tick_at_;
  MonotonicTime next_tick_at_;
  MonotonicTime trunks_expected_at_;  // When all proxies have connected after a start or a pause.
  MonotonicTime minority_since_ = kNoDeadline;
  MonotonicTime last_busy_time_;
};

}  // namespace sigedge::gateway

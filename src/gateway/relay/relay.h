#pragma once

#include <optional>
#include <set>
#include <string_view>

#include "base/result.h"
#include "gateway/relay/congestion_detector.h"
#include "gateway/relay/diversion_quorum.h"
#include "gateway/relay/endpoint_locator.h"
#include "gateway/relay/proxy_trunks.h"
#include "gateway/relay/retransmission_budget.h"
#include "messaging/expiring_map.h"
#include "messaging/message_receiver.h"
#include "messaging/message_sender.h"
#include "protocol/cluster_clock.h"
#include "protocol/overload_controller.h"
#include "protocol/records/revocations.h"
#include "protocol/wire/trunk_messages.h"

namespace sigedge::gateway {

struct UplinkMessage {
  MessageKey key;             // key.peer is the sending endpoint.
  std::string_view identity;  // From the phone's certificate.
  ByteView content;
  Duration time_to_deadline{};
  // Of the flow that carried the latest fragment.
  std::optional<ClusterTime> flow_created_at;
  std::optional<SocketAddress> phone_address;  // Also absent before the proxy has validated one.
  std::optional<std::uint32_t> certificate_tag;
  ProxyId proxy_id{};
  std::optional<Detour> detour;        // Set if another gateway has passed the message on.
  bool is_first_transmission = false;  // Of the latest fragment, if the phone says so.
  std::optional<CellId> guest_home;    // As in RelayedFrame.
  std::optional<CellId> serving_cell;  // Set if a gateway of that other cell has passed it on.
};

// A proxy has validated `address` for a flow.
struct PathReport {
  EndpointId endpoint;
  std::optional<ClusterTime> flow_created_at;
  SocketAddress address;
  // Set for a copy of a message that is complete, and absent in the answer to a PathWatch.
  std::optional<MessageId> message_id;
};

using PeerMessageId = std::pair<EndpointId, MessageId>;

// The effects of a Relay. No method may call back into the Relay. Views are valid during the call.
class RelayOutput : public TrunkOutput {
 public:
  // Called at most once per message (I8), except after cancel_delivery(). The phone gets no
  // acknowledgement until confirm_delivery(message.key).
  virtual void deliver_message(const UplinkMessage& message) = 0;
  // Returns ownership of `message`, from which the caller can build a failure response.
  virtual void complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes message) = 0;
  // The first copy of a message is on a trunk. May be called before send_message() returns.
  virtual void report_transmission(std::uint64_t /*message_number*/, ByteView /*message*/) {}
  virtual void report_path(const PathReport& /*path*/) {}
  // Every likely proxy has discarded its copy of the message, or doubts that it arrives.
  virtual void report_search(std::uint64_t /*message_number*/) {}
  virtual void report_presence(std::uint32_t /*query_number*/, bool /*is_present*/) {}
};

struct RelayStatistics {
  std::size_t trunk_count = 0;
  std::size_t pending_send_count = 0;
  bool is_avoided = false;
  std::uint64_t retransmission_count = 0;
  std::uint64_t second_copy_count = 0;
  std::uint64_t diverted_fragment_count = 0;
  std::uint64_t returned_fragment_count = 0;
  std::uint64_t detoured_message_count = 0;
  std::uint64_t duplicate_fragment_count = 0;
  std::uint64_t rejected_fragment_count = 0;  // Expired, inconsistent or over a memory limit.
  std::uint64_t trunk_overflow_count = 0;
};

// The phones' peer in the message protocol: it terminates trunks, finds the proxy that holds an
// endpoint, and sends and receives messages reliably. It knows nothing of SIP, performs no I/O and
// reads no clock. Each gateway worker has its own Relay, and they share nothing. It learns the
// proxies and the cluster time from its trunks. `now` must not decrease. Not thread-safe.
class Relay final : private SenderLink {
 public:
  // `random` and `output` must outlive the Relay. By default it is its process's only worker.
  Relay(RandomSource& random, RelayOutput& output, std::optional<GatewayWorkerId> worker = {},
        std::string zone = {},
        RateLimit retransmission_limit = RetransmissionBudget::kDefaultLimit);

  // Returns the number that complete_send() will report. Moves from `message` only on success.
  Result<std::uint64_t, SendError> send_message(MonotonicTime now, const EndpointId& endpoint,
                                                Bytes&& message, const SendOptions& options = {});
  // Acknowledges a message that has reached the core (P5). `core_node` is as in AckFrame.
  void confirm_delivery(MonotonicTime now, const MessageKey& key, CoreNodeId core_node = {});
  // Lets the next copy of a message be delivered. Requires that no byte of it was sent to the core.
  void cancel_delivery(const MessageKey& key) { receiver_.cancel_delivery(key); }

  // RelayOutput may call these two. The first returns another gateway that, according to the proxy,
  // reaches `node`. The second passes `message` to it, and that gateway acknowledges it.
  [[nodiscard]] std::optional<GatewayId> find_detour(ProxyId proxy_id, const EndpointId& endpoint,
                                                     CoreNodeId node) const;
  void send_on_detour(const UplinkMessage& message, const Detour& detour);

  // Each leads to report_path(): once the proxy of `message` has an address for its flow, or once
  // the phone of `endpoint` is heard again. RelayOutput may call both, but not in complete_send().
  void watch_path(const UplinkMessage& message);
  void watch_paths(const EndpointId& endpoint);
  // Returns how many proxies it has asked. Each that answers leads to report_presence().
  std::size_t query_presence(MonotonicTime now, const PresenceQuery& query, QueryScope scope) {
    return locator_.send_queries(now, query, scope);
  }
  // These two are as in MessageSender.
  void cancel_message(const EndpointId& endpoint, std::uint64_t message_number) {
    sender_.cancel_message(endpoint, message_number);
  }
  [[nodiscard]] ByteView get_pending_message(const EndpointId& endpoint,
                                             std::uint64_t message_number) {
    return sender_.get_content(endpoint, message_number);
  }

  // `certified_id` is the proxy that the peer's certificate names.
  void handle_trunk_open(MonotonicTime now, TrunkId trunk_id,
                         std::optional<ProxyId> certified_id = {},
                         PeerRole role = PeerRole::kProxy);
  void handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message);
  void handle_trunk_close(MonotonicTime now, TrunkId trunk_id);

  // These start to load what a later call needs into the cache, so that the cache misses of a batch
  // overlap: for send_message() and handle_trunk_message().
  void prefetch_endpoint(const EndpointId& endpoint) const { locator_.prefetch_state(endpoint); }
  void prefetch_for_trunk_message(ByteView message) const;

  void handle_timeout(MonotonicTime now);
  // Any other call may change the result.
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  // While the core is unreachable, proxies prefer every other gateway. Idempotent.
  void set_core_reachable(MonotonicTime now, bool is_reachable);
  // Sends nothing to a revoked flow, also through a proxy that has missed the revocation.
  void set_revocations(std::shared_ptr<const Revocations> revocations);
  // This worker can be a detour to `nodes`.
  void set_core_nodes(std::vector<CoreNodeId> nodes, bool has_unreachable_node);
  // Asks the proxies to send new messages to other gateways, and keeps serving meanwhile.
  void start_drain(MonotonicTime now);
  // Tells the proxies what to admit. Call it after each update of `controller`.
  void publish_overload(MonotonicTime now, const OverloadController& controller);

  // Stands for the endpoint alone if no proxy has named its identity recently.
  [[nodiscard]] IdentityHash find_identity(const EndpointId& endpoint) const {
    return locator_.find_identity(endpoint);
  }
  [[nodiscard]] bool has_trunk() const { return trunks_.get_proxy_count() != 0; }
  [[nodiscard]] Duration get_keepalive_interval() const { return trunks_.get_keepalive_interval(); }
  [[nodiscard]] Duration get_link_delay() const { return trunks_.get_link_delay(); }
  [[nodiscard]] bool is_minority() const { return trunks_.is_minority(); }
  // Returns whether most proxies send their phones' messages to other gateways, for its delay.
  [[nodiscard]] bool is_avoided() const { return trunks_.is_avoided(get_gateway_id()); }
  [[nodiscard]] RelayStatistics get_statistics() const;

 private:
  PeerRoutes get_routes(MonotonicTime now, const EndpointId& peer) override;
  std::optional<AdmissionLevel> get_admission_level(MonotonicTime now, const EndpointId& peer,
                                                    ProxyId proxy_id, bool is_forwarded) override;
  void send_frame(const EndpointId& peer, ProxyId proxy_id, const Frame& frame) override;
  void handle_route_timeout(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id) override;
  bool admit_retransmission(MonotonicTime now, const EndpointId& peer, int previous_timeout_count,
                            bool is_overdue) override;
  void handle_transmission(const EndpointId& peer, const Transmission& transmission) override;
  void handle_late_ack(MonotonicTime now, const EndpointId& peer) override;
  SendOutcome get_unsent_outcome(const EndpointId& peer) override;
  void handle_routes_exhausted(MonotonicTime now, const EndpointId& peer) override;
  void complete_send(const EndpointId& peer, std::uint64_t message_number, SendOutcome outcome,
                     Bytes message) override;

  [[nodiscard]] GatewayId get_gateway_id() const {
    return make_gateway_id(status_.worker.process_id);
  }
  void advance_time(MonotonicTime now);
  ProxyTrunks& find_trunks(TrunkId trunk_id) {
    return listener_trunks_.has_trunk(trunk_id) ? listener_trunks_ : trunks_;
  }
  void close_all_trunks();
  void broadcast_message(const TrunkMessage& message);
  [[nodiscard]] GatewayStatus make_status() const;
  void answer_probe(TrunkId trunk_id, const DelayProbe& probe);
  void handle_status(TrunkId trunk_id, const ProxyStatus& status);
  void handle_listener_status(TrunkId trunk_id, const ProxyStatus& status);
  void forward_location(const LocationNotice& notice);
  // Requires find_relayed_frame(message).
  void handle_relayed_frame(TrunkId trunk_id, ProxyId proxy_id, const TrunkMessage& message);
  bool try_return_fragment(TrunkId trunk_id, const TrunkMessage& message,
                           const FragmentFrame& fragment);
  [[nodiscard]] bool is_successor(const RelayedFrame& relayed, const FragmentFrame& fragment) const;
  bool admit_diverted_fragment(ProxyId proxy_id, const RelayedFrame& relayed,
                               const FragmentFrame& fragment);
  void handle_fragment(ProxyId proxy_id, const TrunkMessage& message,
                       const FragmentFrame& fragment);
  void handle_presence(ProxyId proxy_id, PresenceReport report);
  // `message` is a RelayedFrame or a PresenceReport.
  [[nodiscard]] bool is_revoked(const auto& message) const {
    return revocations_->is_revoked(message.identity, message.flow_created_at,
                                    message.certificate_tag);
  }
  void learn_identity(const EndpointId& endpoint, std::string_view identity);

  RelayOutput& output_;
  ProxyTrunks trunks_;
  ProxyTrunks listener_trunks_;
  EndpointLocator locator_;
  MessageSender sender_;
  FairPool pending_bytes_;
  RetransmissionBudget retransmission_budget_;
  CongestionDetector congestion_;
  std::set<EndpointId> endpoints_without_trunks_;  // They have a message, and no proxy to ask.
  MessageReceiver receiver_;
  DiversionQuorum diversions_;
  // Those whose retransmission it has returned, so that another gateway delivers them.
  ExpiringMap<PeerMessageId, bool> given_up_messages_{timing::kSendTimeout};
  MonotonicTime avoided_at_ = MonotonicTime::min();  // The latest time.
  ClusterClock clock_;                               // Set before any trunk is identified.
  std::optional<MonotonicTime> stepped_back_at_;
  GatewayStatus status_;
  std::shared_ptr<const Revocations> revocations_ = std::make_shared<Revocations>();
  bool is_core_reachable_ = true;
  bool has_unreachable_node_ = false;
  OverloadController overload_;  // A copy.
  AdmissionPublisher level_publisher_;
  MessagePriority transmission_priority_{};  // Of the fragments that `sender_` is sending.
  RelayStatistics statistics_;
  MonotonicTime now_;
  MonotonicTime next_maintenance_at_;
};

}  // namespace sigedge::gateway

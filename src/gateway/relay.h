#pragma once

#include <string_view>

#include "base/result.h"
#include "gateway/endpoint_locator.h"
#include "gateway/proxy_trunks.h"
#include "gateway/retransmission_budget.h"
#include "messaging/message_receiver.h"
#include "messaging/message_sender.h"
#include "protocol/cluster_clock.h"
#include "protocol/trunk_messages.h"

namespace sigedge::gateway {

struct UplinkMessage {
  MessageKey key;             // key.peer is the sending endpoint.
  std::string_view identity;  // From the phone's certificate.
  ByteView content;
};

// The effects of a Relay. No method may call back into the Relay. Views are valid during the call.
class RelayOutput : public TrunkOutput {
 public:
  // Called at most once per message (I8), except after cancel_delivery(). The phone gets no
  // acknowledgement until confirm_delivery(message.key).
  virtual void deliver_message(const UplinkMessage& message) = 0;
  // Returns ownership of `message`, from which the caller can build a failure response.
  virtual void complete_send(std::uint64_t message_number, SendOutcome outcome, Bytes message) = 0;
};

struct RelayStatistics {
  std::size_t trunk_count = 0;
  std::size_t pending_send_count = 0;
  std::uint64_t retransmission_count = 0;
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
  Relay(RandomSource& random, RelayOutput& output, std::optional<GatewayWorkerId> worker = {});

  // Returns the number that complete_send() will report. Moves from `message` only on success.
  Result<std::uint64_t, SendError> send_message(MonotonicTime now, const EndpointId& endpoint,
                                                Bytes&& message);
  // Acknowledges a message that has reached the core (P5).
  void confirm_delivery(MonotonicTime now, const MessageKey& key);
  // Lets the next copy of a message be delivered. Requires that no byte of it was sent to the core.
  void cancel_delivery(const MessageKey& key) { receiver_.cancel_delivery(key); }

  void handle_trunk_open(MonotonicTime now, TrunkId trunk_id);
  void handle_trunk_message(MonotonicTime now, TrunkId trunk_id, ByteView message);
  void handle_trunk_close(MonotonicTime now, TrunkId trunk_id);

  // These start to load what a later call needs into the cache, so that the cache misses of a batch
  // overlap: for send_message(), confirm_delivery() and handle_trunk_message().
  void prefetch_endpoint(const EndpointId& endpoint) const { locator_.prefetch_state(endpoint); }
  void prefetch_delivery(const MessageKey& key) const { receiver_.prefetch_entry(key); }
  void prefetch_for_trunk_message(ByteView message) const;

  void handle_timeout(MonotonicTime now);
  // Any other call may change the result.
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  // While the core is unreachable, proxies prefer every other gateway. Idempotent.
  void set_core_reachable(MonotonicTime now, bool is_reachable);
  // Asks the proxies to send new messages to other gateways, and keeps serving meanwhile.
  void start_drain(MonotonicTime now);

  [[nodiscard]] RelayStatistics get_statistics() const;

 private:
  PeerRoutes get_routes(MonotonicTime now, const EndpointId& peer) override;
  void send_frame(const EndpointId& peer, ProxyId proxy_id, const Frame& frame) override;
  void handle_route_timeout(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id) override;
  bool admit_retransmission(MonotonicTime now, int previous_timeout_count) override;
  void handle_routes_exhausted(MonotonicTime now, const EndpointId& peer) override;
  void complete_send(const EndpointId& peer, std::uint64_t message_number, SendOutcome outcome,
                     Bytes message) override;

  void advance_time(MonotonicTime now);
  [[nodiscard]] GatewayStatus make_status() const;
  void handle_status(TrunkId trunk_id, const ProxyStatus& status);
  void handle_relayed_frame(ProxyId proxy_id, const RelayedFrame& relayed);
  void handle_fragment(ProxyId proxy_id, const RelayedFrame& relayed,
                       const FragmentFrame& fragment);
  void handle_presence(ProxyId proxy_id, const PresenceReport& report);

  RelayOutput& output_;
  ProxyTrunks trunks_;
  EndpointLocator locator_;
  MessageSender sender_;
  RetransmissionBudget retransmission_budget_;
  MessageReceiver receiver_;
  ClusterClock clock_;  // Set before any trunk is identified.
  GatewayStatus status_;
  bool is_core_reachable_ = true;
  RelayStatistics statistics_;
  MonotonicTime now_;
  MonotonicTime next_maintenance_at_;
};

}  // namespace sigedge::gateway

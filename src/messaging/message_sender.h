#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <map>
#include <optional>

#include "base/result.h"
#include "messaging/message_types.h"
#include "messaging/rtt_estimator.h"
#include "protocol/frames.h"

namespace sigedge {

using ProxyIdList = absl::InlinedVector<ProxyId, 4>;

inline void erase_proxy(ProxyIdList& proxies, ProxyId proxy_id) {
  proxies.erase(std::remove(proxies.begin(), proxies.end(), proxy_id), proxies.end());
}

// How a peer can be reached now.
struct PeerRoutes {
  ProxyIdList proxies;  // Best first. While it is empty, the other fields may have any value.
  RttEstimator rtt;
  ClusterTime cluster_time;
};

// What differs between a phone's and a gateway's MessageSender. No method may call back into it.
class SenderLink {
 public:
  virtual ~SenderLink() = default;

  virtual PeerRoutes get_routes(MonotonicTime now, const EndpointId& peer) = 0;
  virtual void send_frame(const EndpointId& peer, ProxyId proxy_id, const Frame& frame) = 0;
  virtual void handle_route_timeout(MonotonicTime now, const EndpointId& peer,
                                    ProxyId proxy_id) = 0;
  // Returns false to postpone the retransmission of a message that has timed out.
  virtual bool admit_retransmission(MonotonicTime /*now*/, int /*previous_timeout_count*/) {
    return true;
  }
  // A message has no route, or has timed out on all of them.
  virtual void handle_routes_exhausted(MonotonicTime now, const EndpointId& peer) = 0;
  virtual void complete_send(const EndpointId& peer, std::uint64_t message_number,
                             SendOutcome outcome, Bytes message) = 0;
};

// Fragments messages and retransmits them until they are acknowledged or kSendTimeout has passed.
// Each retransmission uses the best route that the message has not tried, which is all there is to
// a takeover. Only the first timeout is short. Not thread-safe.
class MessageSender {
 public:
  // `instance` must be random. `link` must outlive the sender.
  MessageSender(std::uint64_t instance, std::size_t max_pending_bytes, SenderLink& link)
      : link_(link), instance_(instance), available_bytes_(max_pending_bytes) {}

  // Moves from `content` only on success.
  Result<std::uint64_t, SendError> send_message(MonotonicTime now, const EndpointId& peer,
                                                Bytes&& content);

  // Returns a round-trip sample if `ack` completes a message through its first route.
  std::optional<Duration> handle_ack(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id,
                                     const AckFrame& ack);

  // `proxy_id` cannot reach `peer`: moves its messages to their next untried route at once.
  void skip_route(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id);
  // `proxy_id` has become usable. Resends at once the messages that it discarded, and those that
  // have no route or have exhausted theirs.
  void retry_route(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id);
  // Resends every message for `peer` at once, starting again from its best route.
  void restart_messages(MonotonicTime now, const EndpointId& peer);
  // Completes every message for `peer` with SendOutcome::kUnreachable.
  void abandon_messages(const EndpointId& peer);

  void handle_timeout(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const {
    return timers_.empty() ? kNoDeadline : timers_.begin()->first.first;
  }

  [[nodiscard]] std::uint64_t get_instance() const { return instance_; }
  [[nodiscard]] std::size_t get_pending_count() const { return timers_.size(); }
  [[nodiscard]] std::uint64_t get_retransmission_count() const { return retransmission_count_; }

 private:
  // A repair resends the fragments that a partial acknowledgement reported missing.
  enum class RepairState : std::uint8_t { kNone, kScheduled, kSent };

  struct PendingMessage {
    EndpointId peer;
    std::uint64_t number = 0;
    Bytes content;
    MonotonicTime expires_at;
    MonotonicTime timeout_at;
    std::uint64_t missing_fragments = 0;

    // Set by the first transmission.
    std::optional<ProxyId> first_proxy;
    MonotonicTime first_sent_at;
    ClusterTime deadline;

    std::optional<ProxyId> current_proxy;  // From which an acknowledgement is expected.
    ProxyIdList tried_proxies;             // Since it last exhausted its routes.
    int timeout_count = 0;
    bool has_exhausted_routes = false;
    RepairState repair_state = RepairState::kNone;  // Of the current transmission.
  };

  template <typename Function>
  void visit_messages(const EndpointId& peer, Function function);

  void handle_message_timeout(MonotonicTime now, PendingMessage& message);
  // Returns false, and sends nothing, if the message has tried every route.
  bool try_next_route(MonotonicTime now, PendingMessage& message);
  void transmit_message(MonotonicTime now, PendingMessage& message);
  void send_missing_fragments(const PendingMessage& message);
  void set_timer(PendingMessage& message, MonotonicTime time);
  void finish_message(PendingMessage& message, SendOutcome outcome);

  SenderLink& link_;
  std::uint64_t instance_;
  std::size_t available_bytes_;
  std::uint64_t last_number_ = 0;
  std::uint64_t retransmission_count_ = 0;
  absl::flat_hash_map<EndpointId, std::map<std::uint64_t, PendingMessage>> messages_;
  // One entry per message, by its `timeout_at` and number.
  absl::btree_map<std::pair<MonotonicTime, std::uint64_t>, PendingMessage*> timers_;
};

}  // namespace sigedge

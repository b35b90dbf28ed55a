#pragma once

#include <map>
#include <optional>
#include <set>
#include <tuple>

#include "base/hash_map.h"
#include "base/result.h"
#include "messaging/congestion_window.h"
#include "messaging/message_types.h"
#include "messaging/rtt_estimator.h"
#include "messaging/timer_heap.h"
#include "protocol/wire/frames.h"

namespace sigedge {

// How a peer can be reached now.
struct PeerRoutes {
  static constexpr int kLastResortTimeoutCount = 3;

  ProxyIdList proxies;  // Best first. While it is empty, the other fields may have any value.
  RttEstimator rtt;
  ClusterTime cluster_time;
  bool is_redundant = false;  // A new message may use two routes at once.
  // Of the proxies at the end of the list that are known not to answer. They get no second copy,
  // and only a message's first retransmissions.
  std::size_t silent_count = 0;
  // It answers, but ranks behind some that do not. It gets the later retransmissions.
  std::optional<ProxyId> last_resort;
  Duration min_timeout{};
  std::optional<GatewayId> gateway_id;  // That a phone's new message names.
  bool are_first_two_equal = false;     // No evidence ranks them, so a message alternates.
};

enum class TransmissionKind : std::uint8_t {
  kFirst,
  kSecondCopy,  // While another copy is in flight.
  kRetransmission,
  kRepair,  // Of the fragments that the receiver reported missing.
};

struct Transmission {
  TransmissionKind kind{};
  ProxyId proxy_id{};
  std::uint64_t message_number = 0;
  ByteView message;
  int timeout_count = 0;  // 0 for a repair.
  bool has_timed_out = false;
  std::optional<ProxyId> other_proxy_id;  // Of the other copy, if two are in flight.
  std::optional<GatewayId> gateway_id;    // From SenderLink::select_gateway().
  MessagePriority priority{};
};

// What differs between a phone's and a gateway's MessageSender. No method may call back into it.
class SenderLink {
 public:
  virtual ~SenderLink() = default;

  virtual PeerRoutes get_routes(MonotonicTime now, const EndpointId& peer) = 0;
  // Returns the gateway that all transmissions of `message` name. It precedes the first.
  virtual std::optional<GatewayId> select_gateway(ByteView /*message*/, const PeerRoutes& routes) {
    return routes.gateway_id;
  }
  // Returns what the proxy admits, or nothing if it is known not to answer. If `is_forwarded`, the
  // message in question may have been delivered.
  virtual std::optional<AdmissionLevel> get_admission_level(MonotonicTime /*now*/,
                                                            const EndpointId& /*peer*/,
                                                            ProxyId /*proxy_id*/,
                                                            bool /*is_forwarded*/) {
    return AdmissionLevel{};
  }
  virtual void send_frame(const EndpointId& peer, ProxyId proxy_id, const Frame& frame) = 0;
  virtual void handle_route_timeout(MonotonicTime /*now*/, const EndpointId& /*peer*/,
                                    ProxyId /*proxy_id*/) {}
  // Returns false to postpone the retransmission of a message that has timed out. If
  // `is_overdue`, the message is too old to meet the bound of P2.
  virtual bool admit_retransmission(MonotonicTime /*now*/, const EndpointId& /*peer*/,
                                    int /*previous_timeout_count*/, bool /*is_overdue*/) {
    return true;
  }
  // Precedes the send_frame() calls for the fragments of `transmission`.
  virtual void handle_transmission(const EndpointId& /*peer*/,
                                   const Transmission& /*transmission*/) {}
  // A message was acknowledged after both of its copies had timed out. The peer is reachable, so
  // they were lost or queued.
  virtual void handle_late_ack(MonotonicTime /*now*/, const EndpointId& /*peer*/) {}
  // Returns the outcome of an expired message that no proxy has forwarded.
  virtual SendOutcome get_unsent_outcome(const EndpointId& /*peer*/) {
    return SendOutcome::kTimedOut;
  }
  // A message has no route, or has timed out on all of them.
  virtual void handle_routes_exhausted(MonotonicTime /*now*/, const EndpointId& /*peer*/) {}
  virtual void complete_send(const EndpointId& peer, std::uint64_t message_number,
                             SendOutcome outcome, Bytes message) = 0;
};

// Fragments messages and retransmits them until they are acknowledged or expire. A message starts
// on two routes at once, so the failure of one costs no time. Each retransmission uses the best
// route that the message has not tried, and only the first timeout is short. Beyond a peer's
// CongestionWindow, messages wait, by priority and then by deadline. A new request that no proxy
// admits ends at once. Not thread-safe.
class MessageSender {
 public:
  // The approximate memory of a pending message besides its content.
  static constexpr std::size_t kPendingMessageOverhead = 384;
  // Allows one retransmission, and leaves the waiting message enough of the bound of P2.
  static constexpr Duration kMaxOrderingDelay = 2 * timing::kMaxRetransmissionTimeout;

  // `instance` must be random. `link` must outlive the sender.
  MessageSender(std::uint64_t instance, std::size_t max_pending_bytes, SenderLink& link)
      : link_(link), instance_(instance), available_bytes_(max_pending_bytes) {}

  // Moves from `content` only on success.
  Result<std::uint64_t, SendError> send_message(MonotonicTime now, const EndpointId& peer,
                                                Bytes&& content, const SendOptions& options = {});

  // Is empty unless the message is pending.
  [[nodiscard]] ByteView get_content(const EndpointId& peer, std::uint64_t message_number) {
    const PendingMessage* message = find_message(peer, message_number);
    return message != nullptr ? ByteView(message->content) : ByteView();
  }

  // Returns the highest number of a pending message for `peer`, or 0.
  [[nodiscard]] std::uint64_t get_last_pending_number(const EndpointId& peer) const {
    const auto entry = peers_.find(peer);
    return entry != peers_.end() ? entry->second.messages.rbegin()->first : 0;
  }

  // Returns a number that no message will have.
  std::uint64_t reserve_message_number() { return ++last_number_; }
  void skip_message_numbers(std::uint64_t count) { last_number_ += count; }

  // Returns a round-trip sample if `ack` completes a message and answers its first transmission.
  std::optional<Duration> handle_ack(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id,
                                     const AckFrame& ack);

  // `proxy_id` cannot reach `peer`: moves its messages to their next untried route at once.
  void skip_route(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id);
  // A proxy has discarded the last fragment of one copy of the message.
  void count_discarded_copy(const EndpointId& peer, std::uint64_t message_number);
  // Also completes the message with SendOutcome::kRefused, if that was its last copy.
  void handle_refusal(MonotonicTime now, const EndpointId& peer, std::uint64_t message_number);
  // `proxy_id` has become usable. Resends at once the messages that it discarded, and those that
  // have no route or have exhausted theirs.
  void retry_route(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id);
  // Sends at once, through the best route, the messages for `peer` that are unsent or have timed
  // out.
  void resend_overdue_messages(MonotonicTime now, const EndpointId& peer);
  // The receivers of `peer` now follow another clock, which shows `cluster_time`. Dates by that
  // clock each message of which they have rejected every copy, so that none has two deadlines (I8).
  void redate_messages(MonotonicTime now, const EndpointId& peer, ClusterTime cluster_time);
  // Completes the message, if it is pending, with SendOutcome::kTimedOut.
  void cancel_message(const EndpointId& peer, std::uint64_t message_number);
  // Completes every message for `peer`, with SendOutcome::kUnreachable if no proxy forwarded it.
  void abandon_messages(const EndpointId& peer);
  // Completes with SendOutcome::kNoTrunk the messages for `peer` that have SendOptions::fails_fast,
  // and that no proxy has forwarded.
  void fail_unsent_messages(const EndpointId& peer);

  void handle_timeout(MonotonicTime now);
  [[nodiscard]] MonotonicTime get_next_deadline() const { return timers_.get_next_deadline(); }

  [[nodiscard]] std::uint64_t get_instance() const { return instance_; }
  [[nodiscard]] std::size_t get_pending_count() const { return timers_.get_size(); }
  [[nodiscard]] std::uint64_t get_retransmission_count() const { return retransmission_count_; }
  [[nodiscard]] std::uint64_t get_second_copy_count() const { return second_copy_count_; }

 private:
  // A repair resends the fragments that a partial acknowledgement reported missing.
  enum class RepairState : std::uint8_t { kNone, kScheduled, kSent };

  enum class WindowState : std::uint8_t {
    kOutside,
    kWaiting,
    kReleased,  // It counts as in flight, and its timer is due.
    kInFlight,
  };

  struct PeerMessages;
  struct PendingMessage {
    EndpointId peer;
    PeerMessages* peer_messages = nullptr;  // Which has this one.
    std::uint64_t number = 0;
    Bytes content;
    MonotonicTime expires_at;
    MonotonicTime timeout_at;
    MonotonicTime timeout_after_hedge = kNoDeadline;  // Set while `timeout_at` is a hedged copy's.
    std::size_t timer_index = kNoTimerIndex;
    std::uint64_t missing_fragments = 0;
    std::optional<std::uint64_t> ordering_key;

    // Set by the first transmission.
    std::optional<MonotonicTime> first_sent_at;
    MonotonicTime last_sent_at;
    ClusterTime deadline;
    std::optional<GatewayId> gateway_id;
    ProxyIdList sampled_proxies;  // Those that it used, and no later one did.

    ProxyIdList current_proxies;   // From which an acknowledgement is expected; at most two.
    ProxyIdList tried_proxies;     // Since it last exhausted its routes.
    int forwarded_copy_count = 0;  // Of the copies that no proxy is known to have discarded.
    int timeout_count = 0;         // Of the timeouts that led to a retransmission.
    ProxyId repair_proxy{};
    RepairState repair_state = RepairState::kNone;  // Of the current transmission.
    WindowState window_state = WindowState::kOutside;
    MessagePriority priority{};
    bool has_waited = false;
    bool uses_window_reserve = false;
    bool is_refused = false;  // It is sent no more.
    bool awaits_flow = false;
    bool awaits_predecessor = false;
    bool fails_fast = false;
    bool has_rtt_estimate = false;
    bool has_timed_out = false;
    bool has_lost_both_copies = false;
    bool has_exhausted_routes = false;
    bool has_skipped_route = false;
    bool may_reuse_routes = false;  // If the current retransmission is skipped.
  };
  struct PeerMessages {
    std::map<std::uint64_t, PendingMessage> messages;
    // Each message's number under each of its `current_proxies`. Only skip_route() needs this
    // index, and builds it.
    std::optional<std::set<std::pair<ProxyId, std::uint64_t>>> copies;
    std::set<std::pair<std::uint64_t, std::uint64_t>> ordered_messages;  // Ordering key and number.
    CongestionWindow window;
    // When each message began to wait for the window, by its priority, expiry and number.
    std::map<std::tuple<MessagePriority, MonotonicTime, std::uint64_t>, MonotonicTime>
        waiting_times;
    std::size_t timed_out_count = 0;
    std::uint64_t probe_number = 0;  // Of the message whose retransmissions need no credit.
    // Earned by acknowledgements. The initial value covers one call's messages.
    std::size_t retransmission_credit = 2;
  };

  template <typename Function>
  void visit_messages(const EndpointId& peer, Function function);
  PendingMessage* find_message(const EndpointId& peer, std::uint64_t number);

  // The peer or a proxy has answered `message`.
  void record_round_trip(MonotonicTime now, const PendingMessage& message);
  static void add_retransmission_credit(PeerMessages& peer);
  void handle_message_timeout(MonotonicTime now, PendingMessage& message);
  void send_hedged_copy(MonotonicTime now, PendingMessage& message);
  // Returns a time after `now` if every copy may still be in a proxy's queue.
  MonotonicTime find_queued_timeout(MonotonicTime now, const PendingMessage& message);
  bool admit_retransmission(MonotonicTime now, const PendingMessage& message);
  // Returns false if the message must wait.
  bool try_enter_window(MonotonicTime now, PendingMessage& message);
  // Releases the waiting messages for which there is then room.
  void leave_window(PendingMessage& message);
  void release_waiting_messages(PeerMessages& peer);
  void transmit_message(MonotonicTime now, PendingMessage& message, const PeerRoutes& routes);
  // Sends as many copies as the message lacks. Returns false if it then has none in flight, because
  // it has tried every route.
  bool try_next_routes(MonotonicTime now, PendingMessage& message, const PeerRoutes& routes);
  // Returns the proxy's queue delay for `message`, or nothing if the proxy would refuse it. One
  // that does not answer admits a message only if `is_preferred`.
  std::optional<Duration> check_admission(MonotonicTime now, const PendingMessage& message,
                                          ProxyId proxy_id, bool is_preferred);
  // Returns `preferred_id` or else the best route that admits `message`, and its queue delay.
  std::optional<std::pair<ProxyId, Duration>> find_admitting_route(MonotonicTime now,
                                                                   const PendingMessage& message,
                                                                   const PeerRoutes& routes,
                                                                   ProxyId preferred_id);
  void refuse_message(MonotonicTime now, PendingMessage& message);
  void send_copy(PendingMessage& message, ProxyId proxy_id, TransmissionKind kind,
                 std::optional<ProxyId> other_proxy_id);
  void send_missing_fragments(const PendingMessage& message, ProxyId proxy_id);
  // Returns whether `proxy_id` was one of the message's current proxies.
  bool remove_current_proxy(PendingMessage& message, ProxyId proxy_id);
  void remove_current_proxies(PendingMessage& message);
  void set_timer(PendingMessage& message, MonotonicTime time);
  void release_successor(const PendingMessage& message);
  void finish_message(PendingMessage& message, SendOutcome outcome);

  SenderLink& link_;
  std::uint64_t instance_;
  std::size_t available_bytes_;
  std::uint64_t last_number_ = 0;
  std::uint64_t retransmission_count_ = 0;
  std::uint64_t second_copy_count_ = 0;
  HashMap<EndpointId, PeerMessages> peers_;
  TimerHeap<PendingMessage> timers_;  // Has every message.
};

}  // namespace sigedge

#include "messaging/message_sender.h"

#include <absl/algorithm/container.h>

#include <span>
#include <utility>

#include "protocol/limits.h"

namespace sigedge {
namespace {

// How often a message checks for a route, or for the admission of its retransmission.
constexpr Duration kPollInterval = 250ms;
// An application may resend a refused message at once. Without a delay, its events would never end.
constexpr Duration kRefusalDelay = 10ms;
// Four round trips then release a burst of 500 messages.
constexpr std::size_t kRetransmissionsPerAck = 8;
// No later attempt can meet the bound of P2, so congestion or an outage is the likely cause
// (journal/0302-saturated-links.md).
constexpr Duration kBackoffAge = timing::kMaxTakeoverDelay - timing::kMaxRetransmissionTimeout;
constexpr Duration kBackoffTimeout = 4 * timing::kMaxRetransmissionTimeout;

std::size_t count_fragments(const Bytes& content) {
  return (content.size() + kFragmentSize - 1) / kFragmentSize;
}

// One timeout suggests a failed proxy. A second one more likely means that the next proxy has a
// queue, because it has just taken over (journal/0017-burst-at-a-crash.md).
Duration compute_timeout(const PeerRoutes& routes, int timeout_count, Duration age) {
  constexpr Duration kMinRepeatedTimeout = 700ms;
  if (age >= kBackoffAge) return kBackoffTimeout;
  return std::max({routes.rtt.get_timeout(timeout_count), routes.min_timeout,
                   timeout_count == 0 ? 0ms : kMinRepeatedTimeout});
}

// A phone's first retransmission takes the route that had no copy, whose proxy may have failed
// unnoticed, or with the gateway of its zone. If the acknowledgement is overdue at this age, one
// hedged copy through another route still arrives within 1 s (journal/1702-a-dead-third-route.md).
constexpr Duration kHedgeAge = 900ms;

// Returns the best of the first `route_count` routes that is not in `tried_proxies`.
std::optional<ProxyId> find_untried_route(const PeerRoutes& routes, std::size_t route_count,
                                          const ProxyIdList& tried_proxies) {
  for (const ProxyId proxy_id : std::span(routes.proxies).first(route_count)) {
    if (!absl::c_linear_search(tried_proxies, proxy_id)) return proxy_id;
  }
  return std::nullopt;
}

// A silent route may have recovered, so a message tries it at first. Cycling through it later would
// leave the working route too few attempts within the bound of P2.
std::size_t count_eligible_routes(const PeerRoutes& routes, int timeout_count) {
  constexpr int kMaxTimeoutCountForSilentRoute = 2;
  const std::size_t working_count = routes.proxies.size() - routes.silent_count;
  const bool is_any_eligible =
      timeout_count <= kMaxTimeoutCountForSilentRoute || working_count == 0;
  return is_any_eligible ? routes.proxies.size() : working_count;
}

// Random loss rarely takes both copies, so several timeouts at once mean congestion or an outage.
bool is_congested(std::size_t timed_out_count, std::size_t pending_count) {
  return timed_out_count >= 2 && 4 * timed_out_count >= pending_count;
}

}  // namespace

Result<std::uint64_t, SendError> MessageSender::send_message(MonotonicTime now,
                                                             const EndpointId& peer,
                                                             Bytes&& content,
                                                             const SendOptions& options) {
  if (content.empty() || content.size() > kMaxMessageSize) return SendError::kInvalidSize;
  if (content.size() + kPendingMessageOverhead > available_bytes_) return SendError::kQueueFull;
  if (options.message_number && find_message(peer, *options.message_number) != nullptr) {
    return SendError::kQueueFull;
  }
  available_bytes_ -= content.size() + kPendingMessageOverhead;

  const std::uint64_t number = options.message_number ? *options.message_number : ++last_number_;
  PeerMessages& peer_messages = peers_[peer];
  PendingMessage& message = peer_messages.messages[number];
  message.peer_messages = &peer_messages;
  message.peer = peer;
  message.number = number;
  message.content = std::move(content);
  message.expires_at = now + options.timeout;
  message.priority = options.priority;
  message.fails_fast = options.fails_fast;
  message.awaits_flow = options.awaits_flow;
  message.missing_fragments = make_fragment_bitmap(count_fragments(message.content));
  message.ordering_key = options.ordering_key;
  if (options.ordering_key) {
    auto& ordered_messages = peer_messages.ordered_messages;
    const auto entry = ordered_messages.emplace(*options.ordering_key, number).first;
    message.awaits_predecessor =
        entry != ordered_messages.begin() && std::prev(entry)->first == entry->first;
  }
  if (message.awaits_predecessor) {
    set_timer(message, now + kMaxOrderingDelay);
  } else {
    transmit_message(now, message, link_.get_routes(now, peer));
  }
  return number;
}

std::optional<Duration> MessageSender::handle_ack(MonotonicTime now, const EndpointId& peer,
                                                  ProxyId proxy_id, const AckFrame& ack) {
  // Number 0 confirms the route of a message that waits for its core node, which may be the probe.
  if (ack.message_id.sender_instance == instance_ && ack.message_id.number == 0 &&
      peers_.contains(peer)) {
    add_retransmission_credit(peers_.at(peer));
  }
  PendingMessage* message = find_message(peer, ack.message_id.number);
  if (ack.message_id.sender_instance != instance_ || message == nullptr ||
      !message->first_sent_at) {
    return std::nullopt;
  }

  if (ack.missing_fragments != 0) {
    // The bitmap replaces the previous one, because the receiver may be a different gateway now.
    message->missing_fragments = ack.missing_fragments;
    // A single copy may have been diverted, and a repair could then reach the named gateway (I13).
    const bool may_repair =
        !message->gateway_id || message->has_timed_out || message->tried_proxies.size() > 1;
    if (may_repair && message->repair_state == RepairState::kNone &&
        absl::c_linear_search(message->current_proxies, proxy_id)) {
      // The missing fragments may only have been overtaken, or may arrive in the other copy.
      const PeerRoutes routes = link_.get_routes(now, peer);
      const Duration reordering_delay = routes.rtt.get_timeout(0) / 3;
      message->repair_state = RepairState::kScheduled;
      message->repair_proxy = proxy_id;
      set_timer(*message, std::min(now + reordering_delay, message->timeout_at));
    }
    return std::nullopt;
  }

  // An ambiguous sample is too high at worst. Without any, a peer whose round trip exceeds the
  // initial timeout would be sent every message twice.
  std::optional<Duration> rtt;
  if (absl::c_linear_search(message->sampled_proxies, proxy_id) ||
      (!message->has_rtt_estimate && !link_.get_routes(now, peer).rtt.has_estimate())) {
    rtt = now - *message->first_sent_at;
  }
  add_retransmission_credit(*message->peer_messages);
  record_round_trip(now, *message);
  if (message->has_lost_both_copies) link_.handle_late_ack(now, peer);
  finish_message(*message, SendOutcome::kAcknowledged);
  return rtt;
}

void MessageSender::record_round_trip(MonotonicTime now, const PendingMessage& message) {
  message.peer_messages->window.record_ack(
      now,
      {count_fragments(message.content), now - *message.first_sent_at, now - message.last_sent_at});
}

void MessageSender::add_retransmission_credit(PeerMessages& peer) {
  peer.retransmission_credit =
      std::min(peer.retransmission_credit + kRetransmissionsPerAck, peer.messages.size());
}

template <typename Function>
void MessageSender::visit_messages(const EndpointId& peer, Function function) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return;
  // `function` may erase its message, and with the last one the peer's map.
  auto next = entry->second.messages.begin();
  for (std::size_t count = entry->second.messages.size(); count != 0; --count) {
    function((next++)->second);
  }
}

MessageSender::PendingMessage* MessageSender::find_message(const EndpointId& peer,
                                                           std::uint64_t number) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return nullptr;
  const auto message = entry->second.messages.find(number);
  return message == entry->second.messages.end() ? nullptr : &message->second;
}

void MessageSender::skip_route(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return;
  auto& messages = entry->second.messages;
  auto& copies = entry->second.copies;
  if (!copies) {
    copies.emplace();
    for (const auto& [number, message] : messages) {
      for (const ProxyId current_proxy : message.current_proxies)
        copies->emplace(current_proxy, number);
    }
  }

  for (auto copy = copies->lower_bound({proxy_id, 0});
       copy != copies->end() && copy->first == proxy_id;) {
    PendingMessage& message = messages.at(copy->second);
    remove_current_proxy(message, proxy_id);
    message.has_skipped_route = true;
    const PeerRoutes routes = link_.get_routes(now, peer);
    if (!try_next_routes(now, message, routes) && std::exchange(message.may_reuse_routes, false)) {
      message.tried_proxies = {proxy_id};
      message.has_exhausted_routes = true;
      link_.handle_routes_exhausted(now, peer);
      try_next_routes(now, message, routes);
    }
    if (routes.proxies.empty())
      set_timer(message, std::min(now + kPollInterval, message.timeout_at));
    copy = copies->upper_bound({proxy_id, message.number});
  }
}

void MessageSender::count_discarded_copy(const EndpointId& peer, std::uint64_t message_number) {
  if (PendingMessage* message = find_message(peer, message_number)) --message->forwarded_copy_count;
}

void MessageSender::handle_refusal(MonotonicTime now, const EndpointId& peer,
                                   std::uint64_t message_number) {
  PendingMessage* message = find_message(peer, message_number);
  if (message != nullptr && --message->forwarded_copy_count == 0) {
    record_round_trip(now, *message);
    finish_message(*message, SendOutcome::kRefused);
  }
}

void MessageSender::retry_route(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id) {
  visit_messages(peer, [&](PendingMessage& message) {
    if (message.has_exhausted_routes) remove_current_proxies(message);
    if (!remove_current_proxy(message, proxy_id) && !message.current_proxies.empty()) return;
    erase_proxy(message.tried_proxies, proxy_id);
    try_next_routes(now, message, link_.get_routes(now, peer));
  });
}

void MessageSender::resend_overdue_messages(MonotonicTime now, const EndpointId& peer) {
  visit_messages(peer, [&](PendingMessage& message) {
    if (message.first_sent_at && (!message.has_timed_out || !admit_retransmission(now, message)))
      return;
    remove_current_proxies(message);
    message.tried_proxies.clear();
    try_next_routes(now, message, link_.get_routes(now, peer));
  });
}

void MessageSender::redate_messages(MonotonicTime now, const EndpointId& peer,
                                    ClusterTime cluster_time) {
  // Exceeds the error of `cluster_time`.
  constexpr Duration kClockMargin = 1s;
  visit_messages(peer, [&](PendingMessage& message) {
    if (!message.first_sent_at) return;
    const ClusterTime sent_at = cluster_time - (now - *message.first_sent_at);
    const ClusterTime deadline = cluster_time + (message.expires_at - now);
    if (message.deadline < sent_at - kClockMargin ||
        message.deadline > deadline + timing::kMaxTimeToDeadline + kClockMargin) {
      message.deadline = deadline;
      // That gateway may have it under the former deadline.
      if (message.gateway_id) message.gateway_id = GatewayId{};
    }
  });
}

void MessageSender::cancel_message(const EndpointId& peer, std::uint64_t message_number) {
  PendingMessage* message = find_message(peer, message_number);
  if (message != nullptr) finish_message(*message, SendOutcome::kTimedOut);
}

void MessageSender::abandon_messages(const EndpointId& peer) {
  visit_messages(peer, [&](PendingMessage& message) {
    if (message.awaits_flow) return;
    finish_message(message, message.forwarded_copy_count == 0 ? SendOutcome::kUnreachable
                                                              : SendOutcome::kTimedOut);
  });
}

void MessageSender::fail_unsent_messages(const EndpointId& peer) {
  visit_messages(peer, [&](PendingMessage& message) {
    if (message.fails_fast && message.forwarded_copy_count == 0) {
      finish_message(message, SendOutcome::kNoTrunk);
    }
  });
}

void MessageSender::handle_timeout(MonotonicTime now) {
  while (get_next_deadline() <= now) handle_message_timeout(now, timers_.get_first());
}

void MessageSender::handle_message_timeout(MonotonicTime now, PendingMessage& message) {
  if (now >= message.expires_at) {
    if (message.forwarded_copy_count != 0) return finish_message(message, SendOutcome::kTimedOut);
    return finish_message(message, message.is_refused ? SendOutcome::kRefused
                                                      : link_.get_unsent_outcome(message.peer));
  }

  message.awaits_predecessor = false;

  if (message.repair_state == RepairState::kScheduled &&
      absl::c_linear_search(message.current_proxies, message.repair_proxy)) {
    message.repair_state = RepairState::kSent;
    message.timeout_after_hedge = kNoDeadline;
    message.sampled_proxies.clear();
    message.last_sent_at = now;
    ++retransmission_count_;
    ++message.forwarded_copy_count;
    set_timer(message,
              now + compute_timeout(link_.get_routes(now, message.peer), message.timeout_count,
                                    now - message.first_sent_at.value_or(now)));
    link_.handle_transmission(message.peer, {.kind = TransmissionKind::kRepair,
                                             .proxy_id = message.repair_proxy,
                                             .message_number = message.number,
                                             .message = message.content,
                                             .has_timed_out = message.has_timed_out,
                                             .gateway_id = message.gateway_id,
                                             .priority = message.priority});
    return send_missing_fragments(message, message.repair_proxy);
  }

  if (const MonotonicTime timeout_at = std::exchange(message.timeout_after_hedge, kNoDeadline);
      timeout_at != kNoDeadline && now < timeout_at) {
    set_timer(message, timeout_at);
    return send_hedged_copy(now, message);
  }
  if (const MonotonicTime due_at = find_queued_timeout(now, message); due_at > now) {
    return set_timer(message, due_at);
  }

  if (!message.current_proxies.empty() && !std::exchange(message.has_timed_out, true)) {
    message.has_lost_both_copies = message.current_proxies.size() > 1;
    // Without a round-trip sample, the timeout may only have been too short.
    if (message.has_rtt_estimate) ++message.peer_messages->timed_out_count;
  }
  for (const ProxyId proxy_id : message.current_proxies) {
    link_.handle_route_timeout(now, message.peer, proxy_id);
  }
  // A proxy that was skipped before the backoff may now be the best route for the last copy.
  const Duration age = now - message.first_sent_at.value_or(now);
  if (message.has_skipped_route && age >= kBackoffAge + kBackoffTimeout) {
    message.tried_proxies = message.current_proxies;
  }
  remove_current_proxies(message);
  if (message.window_state == WindowState::kInFlight) leave_window(message);

  const PeerRoutes routes = link_.get_routes(now, message.peer);
  if (message.first_sent_at && !routes.proxies.empty()) {
    if (!try_enter_window(now, message)) return;
    if (!admit_retransmission(now, message) ||
        !link_.admit_retransmission(now, message.peer, message.timeout_count, age >= kBackoffAge)) {
      leave_window(message);
      return set_timer(message, now + kPollInterval);
    }
    ++message.timeout_count;
    message.may_reuse_routes = true;
  }
  transmit_message(now, message, routes);
}

void MessageSender::send_hedged_copy(MonotonicTime now, PendingMessage& message) {
  const PeerRoutes routes = link_.get_routes(now, message.peer);
  const std::optional<ProxyId> proxy_id =
      find_untried_route(routes, routes.proxies.size(), message.current_proxies);
  if (proxy_id && check_admission(now, message, *proxy_id, /*is_preferred=*/true) == 0s &&
      admit_retransmission(now, message)) {
    send_copy(message, *proxy_id, TransmissionKind::kRetransmission, std::nullopt);
    message.tried_proxies.pop_back();  // The order of the later retransmissions is unchanged.
  }
}

// A queue can grow after a transmission, and another copy would only lengthen another queue.
MonotonicTime MessageSender::find_queued_timeout(MonotonicTime now, const PendingMessage& message) {
  if (message.priority == MessagePriority::kNormal || message.current_proxies.empty()) return now;
  Duration min_delay = Duration::max();
  for (const ProxyId proxy_id : message.current_proxies) {
    const auto level =
        link_.get_admission_level(now, message.peer, proxy_id, /*is_forwarded=*/true);
    min_delay = std::min(min_delay, level ? level->queue_delay : 0s);
  }
  if (min_delay == 0s) return now;
  const Duration round_trip = link_.get_routes(now, message.peer).rtt.get_timeout(0);
  // The reported delay grows with the wait, so each check leaves time for an acknowledgement.
  return message.last_sent_at + min_delay + round_trip > now ? now + round_trip : now;
}

// While a peer acknowledges nothing, one message at a time probes its routes for all the others
// (journal/0400-recovery-of-a-saturated-link.md).
bool MessageSender::admit_retransmission(MonotonicTime now, const PendingMessage& message) {
  PeerMessages& peer = *message.peer_messages;
  if (message.number == peer.probe_number) return true;
  const auto is_urgent = [&](const PendingMessage& candidate) {
    return now - *candidate.first_sent_at < kBackoffAge;
  };
  const auto probe = peer.messages.find(peer.probe_number);
  if (probe == peer.messages.end() || (!is_urgent(probe->second) && is_urgent(message))) {
    peer.probe_number = message.number;
    return true;
  }
  if (peer.retransmission_credit == 0) return false;
  --peer.retransmission_credit;
  return true;
}

bool MessageSender::try_enter_window(MonotonicTime now, PendingMessage& message) {
  PeerMessages& peer = *message.peer_messages;
  if (message.window_state == WindowState::kOutside && !peer.window.is_full()) {
    peer.window.add_fragments(count_fragments(message.content));
  } else if (message.window_state <= WindowState::kWaiting) {
    peer.waiting_times.try_emplace({message.priority, message.expires_at, message.number}, now);
    message.window_state = WindowState::kWaiting;
    set_timer(message, message.expires_at);
    release_waiting_messages(peer);
    message.has_waited |= message.window_state == WindowState::kWaiting;
    return false;
  }
  message.window_state = WindowState::kInFlight;
  return true;
}

void MessageSender::leave_window(PendingMessage& message) {
  PeerMessages& peer = *message.peer_messages;
  if (message.window_state == WindowState::kWaiting) {
    peer.waiting_times.erase({message.priority, message.expires_at, message.number});
  } else if (message.window_state != WindowState::kOutside) {
    peer.window.remove_fragments(count_fragments(message.content));
  }
  if (std::exchange(message.uses_window_reserve, false))
    peer.window.release_reserve(count_fragments(message.content));
  message.window_state = WindowState::kOutside;
  release_waiting_messages(peer);
}

// The reserve also goes to the first message in the queue that may use it, which keeps their order.
void MessageSender::release_waiting_messages(PeerMessages& peer) {
  const auto get_message = [&](const auto& entry) -> PendingMessage& {
    return peer.messages.at(std::get<2>(entry.first));
  };
  while (!peer.waiting_times.empty()) {
    auto entry = peer.waiting_times.begin();
    const bool needs_reserve = peer.window.is_full();
    if (needs_reserve) {
      if (peer.timed_out_count == 0 || !peer.window.has_reserve()) return;
      entry = std::ranges::find_if(peer.waiting_times, [&](const auto& candidate) {
        return !get_message(candidate).first_sent_at;
      });
      if (entry == peer.waiting_times.end()) return;
    }
    PendingMessage& released = get_message(*entry);
    released.window_state = WindowState::kReleased;
    released.uses_window_reserve = needs_reserve;
    if (needs_reserve) peer.window.use_reserve(count_fragments(released.content));
    peer.window.add_fragments(count_fragments(released.content));
    set_timer(released, entry->second);
    peer.waiting_times.erase(entry);
  }
}

void MessageSender::transmit_message(MonotonicTime now, PendingMessage& message,
                                     const PeerRoutes& routes) {
  if (try_next_routes(now, message, routes)) return;
  link_.handle_routes_exhausted(now, message.peer);
  if (!message.tried_proxies.empty()) {
    PeerRoutes reordered = routes;
    if (routes.are_first_two_equal && routes.proxies[0] == message.tried_proxies.back()) {
      std::swap(reordered.proxies[0], reordered.proxies[1]);
    }
    message.tried_proxies.clear();
    message.has_exhausted_routes = true;
    message.may_reuse_routes = false;
    if (try_next_routes(now, message, reordered)) return;
  }
  leave_window(message);
  set_timer(message, now + kPollInterval);
}

bool MessageSender::try_next_routes(MonotonicTime now, PendingMessage& message,
                                    const PeerRoutes& routes) {
  if (message.awaits_predecessor || message.is_refused) return true;
  const bool is_first = !message.first_sent_at;
  ProxyIdList tried_proxies = message.tried_proxies;
  std::optional<ProxyId> first_proxy;
  Duration queue_delay{};
  if (message.current_proxies.empty()) {
    first_proxy = find_untried_route(routes, count_eligible_routes(routes, message.timeout_count),
                                     tried_proxies);
    if (routes.last_resort && message.timeout_count >= PeerRoutes::kLastResortTimeoutCount)
      first_proxy = routes.last_resort;
    if (!first_proxy) return false;
    const auto admitting_route = find_admitting_route(now, message, routes, *first_proxy);
    if (!admitting_route) {
      refuse_message(now, message);
      return true;
    }
    std::tie(first_proxy, queue_delay) = *admitting_route;
    if (!try_enter_window(now, message)) return true;
    message.last_sent_at = now;
    tried_proxies.push_back(*first_proxy);
  }
  std::optional<ProxyId> second_proxy;
  if (routes.is_redundant && message.current_proxies.size() < 2 && !message.has_timed_out &&
      !message.has_waited) {
    const PeerMessages& peer = *message.peer_messages;
    if (!is_congested(peer.timed_out_count, peer.messages.size())) {
      second_proxy =
          find_untried_route(routes, routes.proxies.size() - routes.silent_count, tried_proxies);
    }
    if (second_proxy && !check_admission(now, message, *second_proxy, /*is_preferred=*/true)) {
      second_proxy.reset();
    }
  }

  if (is_first) {
    message.first_sent_at = now;
    message.deadline = routes.cluster_time + (message.expires_at - now);
    message.has_rtt_estimate = routes.rtt.has_estimate();
    message.gateway_id = link_.select_gateway(message.content, routes);
  }
  if (first_proxy) {
    message.repair_state = RepairState::kNone;
    const MonotonicTime timeout_at =
        now + queue_delay +
        compute_timeout(routes, message.timeout_count, now - *message.first_sent_at);
    const MonotonicTime hedge_at = *message.first_sent_at + kHedgeAge;
    const bool is_hedged = message.gateway_id && message.timeout_count == 1 &&
                           tried_proxies.size() == kRouteCount && hedge_at < timeout_at &&
                           now + queue_delay + routes.rtt.get_timeout(0) * 2 / 3 <= hedge_at;
    message.timeout_after_hedge = is_hedged ? timeout_at : kNoDeadline;
    set_timer(message, is_hedged ? hedge_at : timeout_at);
    send_copy(message, *first_proxy,
              is_first ? TransmissionKind::kFirst : TransmissionKind::kRetransmission,
              second_proxy);
  }
  if (second_proxy) {
    send_copy(message, *second_proxy, TransmissionKind::kSecondCopy,
              message.current_proxies.front());
  }
  if (is_first) message.sampled_proxies = message.current_proxies;
  return true;
}

std::optional<Duration> MessageSender::check_admission(MonotonicTime now,
                                                       const PendingMessage& message,
                                                       ProxyId proxy_id, bool is_preferred) {
  if (message.priority == MessagePriority::kNormal) return 0s;
  const std::optional<AdmissionLevel> level =
      link_.get_admission_level(now, message.peer, proxy_id, message.forwarded_copy_count != 0);
  if (!level) return is_preferred ? std::optional<Duration>(0s) : std::nullopt;
  if (!level->admits(static_cast<WorkClass>(message.priority),
                     compute_admission_hash({instance_, message.number}))) {
    return std::nullopt;
  }
  return level->queue_delay;
}

std::optional<std::pair<ProxyId, Duration>> MessageSender::find_admitting_route(
    MonotonicTime now, const PendingMessage& message, const PeerRoutes& routes,
    ProxyId preferred_id) {
  if (const auto delay = check_admission(now, message, preferred_id, /*is_preferred=*/true)) {
    return {{preferred_id, *delay}};
  }
  for (const ProxyId proxy_id : routes.proxies) {
    if (const auto delay = check_admission(now, message, proxy_id, /*is_preferred=*/false)) {
      return {{proxy_id, *delay}};
    }
  }
  return std::nullopt;
}

// The retransmissions of an overload's excess would prolong it, so a copy that may be under way
// gets none either.
void MessageSender::refuse_message(MonotonicTime now, PendingMessage& message) {
  leave_window(message);
  message.is_refused = true;
  message.expires_at = std::min(message.expires_at, now + kRefusalDelay);
  set_timer(message, message.expires_at);
}

void MessageSender::send_copy(PendingMessage& message, ProxyId proxy_id, TransmissionKind kind,
                              std::optional<ProxyId> other_proxy_id) {
  if (kind == TransmissionKind::kRetransmission) ++retransmission_count_;
  if (kind == TransmissionKind::kSecondCopy) ++second_copy_count_;
  ++message.forwarded_copy_count;
  erase_proxy(message.sampled_proxies, proxy_id);
  message.tried_proxies.push_back(proxy_id);
  message.current_proxies.push_back(proxy_id);
  if (auto& copies = message.peer_messages->copies) copies->emplace(proxy_id, message.number);
  link_.handle_transmission(
      message.peer, {kind, proxy_id, message.number, message.content, message.timeout_count,
                     message.has_timed_out, other_proxy_id, message.gateway_id, message.priority});
  send_missing_fragments(message, proxy_id);
}

void MessageSender::send_missing_fragments(const PendingMessage& message, ProxyId proxy_id) {
  const auto count = static_cast<std::uint8_t>(count_fragments(message.content));
  for (std::uint8_t index = 0; index < count; ++index) {
    // The last fragment is always sent, because it elicits the acknowledgement.
    if ((message.missing_fragments >> index & 1) == 0 && index + 1 != count) continue;
    const ByteView remainder = ByteView(message.content).subspan(index * kFragmentSize);
    link_.send_frame(
        message.peer, proxy_id,
        FragmentFrame{.message_id = {instance_, message.number},
                      .deadline = message.deadline,
                      .index = index,
                      .count = count,
                      .content = remainder.first(std::min(remainder.size(), kFragmentSize))});
  }
}

bool MessageSender::remove_current_proxy(PendingMessage& message, ProxyId proxy_id) {
  if (!erase_proxy(message.current_proxies, proxy_id)) return false;
  if (auto& copies = message.peer_messages->copies) copies->erase({proxy_id, message.number});
  return true;
}

void MessageSender::remove_current_proxies(PendingMessage& message) {
  while (!message.current_proxies.empty()) {
    remove_current_proxy(message, message.current_proxies.back());
  }
}

void MessageSender::set_timer(PendingMessage& message, MonotonicTime time) {
  message.timeout_at = std::min(time, message.expires_at);
  timers_.update_timer(message);
}

void MessageSender::release_successor(const PendingMessage& message) {
  if (!message.ordering_key) return;
  PeerMessages& peer = *message.peer_messages;
  peer.ordered_messages.erase({*message.ordering_key, message.number});
  const auto first = peer.ordered_messages.lower_bound({*message.ordering_key, 0});
  if (first == peer.ordered_messages.end() || first->first != *message.ordering_key) return;
  PendingMessage& successor = peer.messages.at(first->second);
  // The time of its submission has passed, so the next handle_timeout() transmits it.
  if (successor.awaits_predecessor) set_timer(successor, successor.timeout_at - kMaxOrderingDelay);
}

void MessageSender::finish_message(PendingMessage& message, SendOutcome outcome) {
  const std::uint64_t number = message.number;
  available_bytes_ += message.content.size() + kPendingMessageOverhead;
  timers_.remove_timer(message);
  leave_window(message);
  release_successor(message);
  link_.complete_send(message.peer, number, outcome, std::move(message.content));

  PeerMessages& peer = *message.peer_messages;
  const EndpointId endpoint = message.peer;
  if (peer.copies) remove_current_proxies(message);
  if (message.has_timed_out && message.has_rtt_estimate) --peer.timed_out_count;
  peer.messages.erase(number);
  if (peer.messages.empty()) peers_.erase(endpoint);
  if (peers_.empty()) peers_ = decltype(peers_)();  // An idle sender holds no memory.
}

}  // namespace sigedge

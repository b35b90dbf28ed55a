#include "messaging/message_sender.h"

#include <absl/algorithm/container.h>

#include "protocol/limits.h"

namespace sigedge {
namespace {

// How often a message checks for a route, or for the admission of its retransmission.
constexpr Duration kPollInterval = 250ms;
// The approximate memory of a pending message besides its content.
constexpr std::size_t kPendingMessageOverhead = 256;

std::size_t count_fragments(const Bytes& content) {
  return (content.size() + kFragmentSize - 1) / kFragmentSize;
}

// One timeout suggests a failed proxy. A second one more likely means that the next proxy has a
// queue, because it has just taken over (journal/0017-burst-at-a-crash.md).
Duration compute_timeout(const RttEstimator& rtt, int timeout_count) {
  constexpr Duration kMinRepeatedTimeout = 700ms;
  return std::max(rtt.get_timeout(timeout_count), timeout_count == 0 ? 0ms : kMinRepeatedTimeout);
}

}  // namespace

Result<std::uint64_t, SendError> MessageSender::send_message(MonotonicTime now,
                                                             const EndpointId& peer,
                                                             Bytes&& content) {
  if (content.empty() || content.size() > kMaxMessageSize) return SendError::kInvalidSize;
  if (content.size() + kPendingMessageOverhead > available_bytes_) return SendError::kQueueFull;
  available_bytes_ -= content.size() + kPendingMessageOverhead;

  const std::uint64_t number = ++last_number_;
  PendingMessage& message = messages_[peer][number];
  message.peer = peer;
  message.number = number;
  message.content = std::move(content);
  message.expires_at = now + kSendTimeout;
  message.missing_fragments = make_fragment_bitmap(count_fragments(message.content));
  transmit_message(now, message);
  return number;
}

std::optional<Duration> MessageSender::handle_ack(MonotonicTime now, const EndpointId& peer,
                                                  ProxyId proxy_id, const AckFrame& ack) {
  const auto messages = messages_.find(peer);
  if (ack.message_id.sender_instance != instance_ || messages == messages_.end())
    return std::nullopt;
  const auto entry = messages->second.find(ack.message_id.number);
  if (entry == messages->second.end()) return std::nullopt;
  PendingMessage& message = entry->second;

  if (ack.missing_fragments != 0) {
    // The bitmap replaces the previous one, because the receiver may be a different gateway now.
    message.missing_fragments = ack.missing_fragments;
    if (message.current_proxy == proxy_id && message.repair_state == RepairState::kNone) {
      // The last fragment may only have overtaken the missing ones.
      const Duration reordering_delay = link_.get_routes(now, peer).rtt.get_timeout(0) / 3;
      message.repair_state = RepairState::kScheduled;
      set_timer(message, std::min(now + reordering_delay, message.timeout_at));
    }
    return std::nullopt;
  }

  std::optional<Duration> rtt;
  if (message.first_proxy == proxy_id && !message.has_exhausted_routes &&
      message.repair_state != RepairState::kSent) {
    rtt = now - message.first_sent_at;
  }
  finish_message(message, SendOutcome::kAcknowledged);
  return rtt;
}

template <typename Function>
void MessageSender::visit_messages(const EndpointId& peer, Function function) {
  const auto messages = messages_.find(peer);
  if (messages == messages_.end()) return;
  // `function` may erase its message, and with the last one the peer's map.
  auto entry = messages->second.begin();
  for (std::size_t count = messages->second.size(); count != 0; --count)
    function((entry++)->second);
}

void MessageSender::skip_route(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id) {
  visit_messages(peer, [&](PendingMessage& message) {
    if (message.current_proxy != proxy_id) return;
    message.current_proxy.reset();
    try_next_route(now, message);
  });
}

void MessageSender::retry_route(MonotonicTime now, const EndpointId& peer, ProxyId proxy_id) {
  visit_messages(peer, [&](PendingMessage& message) {
    const bool is_using_other_route = message.current_proxy && message.current_proxy != proxy_id;
    if (is_using_other_route && !message.has_exhausted_routes) return;
    erase_proxy(message.tried_proxies, proxy_id);
    try_next_route(now, message);
  });
}

void MessageSender::restart_messages(MonotonicTime now, const EndpointId& peer) {
  visit_messages(peer, [&](PendingMessage& message) {
    message.tried_proxies.clear();
    try_next_route(now, message);
  });
}

void MessageSender::abandon_messages(const EndpointId& peer) {
  visit_messages(
      peer, [&](PendingMessage& message) { finish_message(message, SendOutcome::kUnreachable); });
}

void MessageSender::handle_timeout(MonotonicTime now) {
  while (get_next_deadline() <= now) handle_message_timeout(now, *timers_.begin()->second);
}

void MessageSender::handle_message_timeout(MonotonicTime now, PendingMessage& message) {
  if (now >= message.expires_at) return finish_message(message, SendOutcome::kTimedOut);

  if (message.current_proxy && message.repair_state == RepairState::kScheduled) {
    message.repair_state = RepairState::kSent;
    ++retransmission_count_;
    const RttEstimator rtt = link_.get_routes(now, message.peer).rtt;
    set_timer(message, now + compute_timeout(rtt, message.timeout_count));
    return send_missing_fragments(message);
  }

  if (const auto proxy_id = std::exchange(message.current_proxy, std::nullopt)) {
    link_.handle_route_timeout(now, message.peer, *proxy_id);
  }
  if (message.first_proxy) {
    if (!link_.admit_retransmission(now, message.timeout_count)) {
      return set_timer(message, now + kPollInterval);
    }
    ++message.timeout_count;
  }
  transmit_message(now, message);
}

void MessageSender::transmit_message(MonotonicTime now, PendingMessage& message) {
  if (try_next_route(now, message)) return;
  link_.handle_routes_exhausted(now, message.peer);
  if (!message.tried_proxies.empty()) {
    message.tried_proxies.clear();
    message.has_exhausted_routes = true;
    if (try_next_route(now, message)) return;
  }
  set_timer(message, now + kPollInterval);
}

bool MessageSender::try_next_route(MonotonicTime now, PendingMessage& message) {
  const PeerRoutes routes = link_.get_routes(now, message.peer);
  const auto* const proxy_id = absl::c_find_if(routes.proxies, [&](ProxyId candidate) {
    return !absl::c_linear_search(message.tried_proxies, candidate);
  });
  if (proxy_id == routes.proxies.end()) return false;

  if (message.first_proxy) {
    ++retransmission_count_;
  } else {
    message.first_proxy = *proxy_id;
    message.first_sent_at = now;
    message.deadline = routes.cluster_time + (message.expires_at - now);
  }
  message.current_proxy = *proxy_id;
  message.tried_proxies.push_back(*proxy_id);
  message.repair_state = RepairState::kNone;
  set_timer(message, now + compute_timeout(routes.rtt, message.timeout_count));
  send_missing_fragments(message);
  return true;
}

void MessageSender::send_missing_fragments(const PendingMessage& message) {
  const auto count = static_cast<std::uint8_t>(count_fragments(message.content));
  for (std::uint8_t index = 0; index < count; ++index) {
    // The last fragment is always sent, because it elicits the acknowledgement.
    if ((message.missing_fragments >> index & 1) == 0 && index + 1 != count) continue;
    const ByteView remainder = ByteView(message.content).subspan(index * kFragmentSize);
    link_.send_frame(
        message.peer, *message.current_proxy,
        FragmentFrame{.message_id = {instance_, message.number},
                      .deadline = message.deadline,
                      .index = index,
                      .count = count,
                      .content = remainder.first(std::min(remainder.size(), kFragmentSize))});
  }
}

void MessageSender::set_timer(PendingMessage& message, MonotonicTime time) {
  timers_.erase({message.timeout_at, message.number});
  message.timeout_at = std::min(time, message.expires_at);
  timers_.insert({{message.timeout_at, message.number}, &message});
}

void MessageSender::finish_message(PendingMessage& message, SendOutcome outcome) {
  const std::uint64_t number = message.number;
  available_bytes_ += message.content.size() + kPendingMessageOverhead;
  timers_.erase({message.timeout_at, number});
  link_.complete_send(message.peer, number, outcome, std::move(message.content));

  const auto messages = messages_.find(message.peer);
  messages->second.erase(number);
  if (messages->second.empty()) messages_.erase(messages);
  if (messages_.empty()) messages_ = {};  // An idle sender holds no memory.
}

}  // namespace sigedge

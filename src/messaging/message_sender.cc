#include "messaging/message_sender.h"

#include <absl/algorithm/container.h>

#include "protocol/limits.h"

namespace sigedge {
namespace {

constexpr Duration kRoutePollInterval = 250ms;
// The approximate memory of a pending message besides its content.
constexpr std::size_t kPendingMessageOverhead = 256;

std::size_t count_fragments(const Bytes& content) {
  return (content.size() + kFragmentSize - 1) / kFragmentSize;
}

}  // namespace

Result<std::uint64_t, SendError> MessageSender::send_message(MonotonicTime now,
                                                             const EndpointId& peer,
                                                             Bytes content) {
  if (content.empty() || content.size() > kMaxMessageSize) return SendError::kInvalidSize;
  if (content.size() + kPendingMessageOverhead > available_bytes_) return SendError::kQueueFull;
  available_bytes_ -= content.size() + kPendingMessageOverhead;

  const std::uint64_t number = ++last_number_;
  PendingMessage& message = messages_[{peer, number}];
  message.peer = peer;
  message.number = number;
  message.content = std::move(content);
  message.expires_at = now + kSendTimeout;
  message.missing_fragments = make_fragment_bitmap(count_fragments(message.content));
  message.timer = timers_.end();
  transmit_message(now, message);
  return number;
}

std::optional<Duration> MessageSender::handle_ack(MonotonicTime now, const EndpointId& peer,
                                                  ProxyId proxy_id, const AckFrame& ack) {
  const auto entry = messages_.find({peer, ack.message_id.number});
  if (ack.message_id.sender_instance != instance_ || entry == messages_.end()) return std::nullopt;
  PendingMessage& message = entry->second;

  if (ack.missing_fragments != 0) {
    // The bitmap replaces the previous one, because the receiver may be a different gateway now.
    message.missing_fragments = ack.missing_fragments;
    if (message.current_proxy == proxy_id && !std::exchange(message.has_repaired, true)) {
      ++retransmission_count_;
      send_missing_fragments(message);
    }
    return std::nullopt;
  }

  std::optional<Duration> rtt;
  if (message.first_proxy == proxy_id && message.backoff_count == 0) {
    rtt = now - message.first_sent_at;
  }
  finish_message(message, SendOutcome::kAcknowledged);
  return rtt;
}

template <typename Function>
void MessageSender::visit_messages(const EndpointId& peer, Function function) {
  auto entry = messages_.lower_bound({peer, 0});
  while (entry != messages_.end() && entry->second.peer == peer) function((entry++)->second);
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
    if (is_using_other_route && message.backoff_count == 0) return;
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
  while (get_next_deadline() <= now) {
    PendingMessage& message = *timers_.begin()->second;
    if (now >= message.expires_at) {
      finish_message(message, SendOutcome::kTimedOut);
      continue;
    }
    if (const auto proxy_id = std::exchange(message.current_proxy, std::nullopt)) {
      link_.handle_route_timeout(now, message.peer, *proxy_id);
    }
    transmit_message(now, message);
  }
}

void MessageSender::transmit_message(MonotonicTime now, PendingMessage& message) {
  if (try_next_route(now, message)) return;
  link_.handle_routes_exhausted(now, message.peer);
  if (!message.tried_proxies.empty()) {
    message.tried_proxies.clear();
    ++message.backoff_count;
    if (try_next_route(now, message)) return;
  }
  set_timer(message, now + kRoutePollInterval);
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
  message.has_repaired = false;
  set_timer(message, now + routes.rtt.get_timeout(message.backoff_count));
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
  if (message.timer != timers_.end()) timers_.erase(message.timer);
  message.timer = timers_.emplace_hint(timers_.end(), std::min(time, message.expires_at), &message);
}

void MessageSender::finish_message(PendingMessage& message, SendOutcome outcome) {
  available_bytes_ += message.content.size() + kPendingMessageOverhead;
  timers_.erase(message.timer);
  link_.complete_send(message.peer, message.number, outcome, std::move(message.content));
  messages_.erase({message.peer, message.number});
}

}  // namespace sigedge

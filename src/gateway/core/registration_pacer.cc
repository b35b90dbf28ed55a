#include "gateway/core/registration_pacer.h"

#include <algorithm>

#include "base/check.h"

namespace sigedge::gateway {
namespace {

// What the REGISTERs may add to the delay of the core's other requests.
constexpr Duration kTargetQueueDelay = 50ms;
constexpr double kMinWindow = 8;
// For each response, so the window changes by this part of its size in a round trip.
constexpr double kWindowStep = 0.25;
// The response may have been lost, or have passed another gateway.
constexpr Duration kResponseTimeout = 2s;
// Twice this is within the bound of P2, and no phone has repeated its request by then.
constexpr Duration kMaxWaitTime = 2s;
// Phones that return too early reserve further times, which must not delay the others without
// limit.
constexpr Duration kMaxRetryDelay = 10min;

}  // namespace

void RegistrationPacer::Node::add_response_time(Duration response_time) {
  min_response_time = std::min(min_response_time, response_time);
  mean_response_time += (response_time - mean_response_time) / 32;
  if (response_time > min_response_time + kTargetQueueDelay || response_time >= kResponseTimeout) {
    window = std::max(window - kWindowStep, kMinWindow);
    has_shrunk = true;
  } else if (!waiting.is_empty()) {
    window += kWindowStep;
  }
}

// Little's law. It holds while the window is full.
Duration RegistrationPacer::Node::get_service_interval() const {
  return std::chrono::ceil<Duration>(mean_response_time / window);
}

std::optional<std::chrono::seconds> RegistrationPacer::reserve_retry(
    MonotonicTime now, const SocketAddress& node_address, IdentityHash identity,
    bool has_credentials) {
  const auto entry = nodes_.find(node_address);
  if (entry == nodes_.end()) return std::nullopt;
  Node& node = entry->second;
  // Identities take turns.
  const std::size_t preceding_count =
      std::min(node.waiting.get_total_size(),
               (node.waiting.get_size(identity) + 1) * node.waiting.get_identity_count());
  const Duration interval = node.get_service_interval();
  if (interval * preceding_count <= (has_credentials ? 2 : 1) * kMaxWaitTime) return std::nullopt;

  if (node.last_retry_at > now + kMaxRetryDelay) node.last_retry_at = now;
  // A phone that returns too early only gets another time, while one that returns too late leaves
  // the node idle. A node is slowest at the onset, and may be much faster until its window shrinks.
  const Duration spacing = interval / (node.has_shrunk ? 2 : 4);
  node.last_retry_at = std::max(node.last_retry_at, now + kMaxWaitTime / 2) + spacing;
  return std::chrono::ceil<std::chrono::seconds>(node.last_retry_at - now);
}

void RegistrationPacer::submit_request(CoreRequest request) {
  const IdentityHash identity = request.message.identity;
  Node& node = nodes_[request.destination.address];
  const bool is_pushed = node.waiting.try_push(identity, 1, std::move(request));
  SIGEDGE_CHECK(is_pushed);
}

void RegistrationPacer::record_response(MonotonicTime now, const sip::TransactionKey& key) {
  for (auto& [address, node] : nodes_) {
    if (const auto entry = node.sent_times.extract(key))
      node.add_response_time(now - entry.mapped());
  }
}

void RegistrationPacer::handle_tick(MonotonicTime now) {
  for (auto& [address, node] : nodes_) {
    std::size_t timeout_count = std::erase_if(
        node.sent_times, [&](const auto& entry) { return now - entry.second >= kResponseTimeout; });
    for (; timeout_count > 0; --timeout_count) node.add_response_time(kResponseTimeout);
  }
  std::erase_if(nodes_, [&](const auto& entry) {
    const Node& node = entry.second;
    return node.waiting.is_empty() && node.sent_times.empty() && node.last_retry_at < now;
  });
}

std::size_t RegistrationPacer::count_waiting_requests() const {
  std::size_t count = 0;
  for (const auto& [address, node] : nodes_) count += node.waiting.get_total_size();
  return count;
}

}  // namespace sigedge::gateway

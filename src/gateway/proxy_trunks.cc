#include "gateway/proxy_trunks.h"

#include <algorithm>

namespace sigedge::gateway {

void ProxyTrunks::add_trunk(MonotonicTime now, TrunkId trunk_id) { trunks_[trunk_id] = {now}; }

std::optional<ProxyId> ProxyTrunks::touch_trunk(MonotonicTime now, TrunkId trunk_id) {
  const auto trunk = trunks_.find(trunk_id);
  if (trunk == trunks_.end()) return std::nullopt;
  trunk->second.last_heard_at = now;
  unresponsive_trunks_.erase(trunk_id);
  return trunk->second.proxy_id;
}

bool ProxyTrunks::identify_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& status) {
  const auto trunk = trunks_.find(trunk_id);
  if (trunk == trunks_.end() ||
      trunk->second.proxy_id.value_or(status.proxy_id) != status.proxy_id) {
    return false;
  }
  trunk->second.proxy_id = status.proxy_id;
  trunk->second.last_answered_at = now;

  // A restarted proxy may connect before its previous trunks have timed out, and those may still
  // deliver a late heartbeat. Every heartbeat reclaims its entry, so the live trunk wins.
  Proxy& proxy = proxies_[status.proxy_id];
  proxy.trunks_by_worker.resize(status.worker_count);
  if (std::exchange(proxy.trunks_by_worker[status.worker_index], trunk_id) != trunk_id) {
    proxy.zone = status.zone;
    placement_.reset();
    last_change_at_ = now;
  }
  return true;
}

void ProxyTrunks::remove_trunk(MonotonicTime now, TrunkId trunk_id) {
  unresponsive_trunks_.erase(trunk_id);
  const auto trunk = trunks_.extract(trunk_id);
  if (!trunk || !trunk.mapped().proxy_id) return;
  const auto proxy = proxies_.find(*trunk.mapped().proxy_id);
  if (proxy == proxies_.end()) return;

  last_change_at_ = now;
  bool has_other_trunk = false;
  for (std::optional<TrunkId>& entry : proxy->second.trunks_by_worker) {
    if (entry == trunk_id) entry.reset();
    has_other_trunk |= entry.has_value();
  }
  if (has_other_trunk) return;
  proxies_.erase(proxy);
  placement_.reset();
}

void ProxyTrunks::close_trunk(MonotonicTime now, TrunkId trunk_id) {
  if (!trunks_.contains(trunk_id)) return;
  remove_trunk(now, trunk_id);
  output_.close_trunk(trunk_id);
}

void ProxyTrunks::close_silent_trunks(MonotonicTime now, Duration timeout) {
  for (auto next = trunks_.begin(); next != trunks_.end();) {
    const auto [trunk_id, trunk] = *next++;
    if (now - trunk.last_heard_at > timeout) close_trunk(now, trunk_id);
  }
}

void ProxyTrunks::report_timeout(MonotonicTime now, ProxyId proxy_id, const EndpointId& endpoint) {
  constexpr Duration kMinSilence = 100ms;
  const std::optional<TrunkId> trunk_id = find_trunk(proxy_id, endpoint);
  if (trunk_id && now - trunks_.at(*trunk_id).last_heard_at >= kMinSilence) {
    unresponsive_trunks_.insert(*trunk_id);
  }
}

bool ProxyTrunks::send_message(ProxyId proxy_id, const EndpointId& endpoint,
                               const TrunkMessage& message) {
  const std::optional<TrunkId> trunk_id = find_trunk(proxy_id, endpoint);
  if (!trunk_id) return false;
  const bool is_sent = output_.encode_and_send(*trunk_id, message);
  if (!is_sent) ++overflow_count_;
  return is_sent;
}

void ProxyTrunks::broadcast_message(const TrunkMessage& message) {
  for (const auto& [trunk_id, trunk] : trunks_) {
    if (trunk.proxy_id) output_.encode_and_send(trunk_id, message);
  }
}

void ProxyTrunks::answer_delayed_heartbeats(const GatewayStatus& status) {
  constexpr Duration kMaxAnswerInterval = kTrunkHeartbeatInterval * 3 / 2;
  for (auto& [trunk_id, trunk] : trunks_) {
    if (trunk.proxy_id && trunk.last_heard_at - trunk.last_answered_at > kMaxAnswerInterval &&
        output_.encode_and_send(trunk_id, status)) {
      trunk.last_answered_at = trunk.last_heard_at;
    }
  }
}

std::optional<TrunkId> ProxyTrunks::find_trunk(ProxyId proxy_id, const EndpointId& endpoint) const {
  const auto proxy = proxies_.find(proxy_id);
  if (proxy == proxies_.end()) return std::nullopt;
  const auto& trunks = proxy->second.trunks_by_worker;
  return trunks[select_worker(get_shard(endpoint), trunks.size())];
}

std::vector<ProxyId> ProxyTrunks::rank_proxies(const EndpointId& endpoint, std::size_t count) {
  if (!placement_) {
    std::vector<Placement::Node> nodes;
    nodes.reserve(proxies_.size());
    for (const auto& [proxy_id, proxy] : proxies_) nodes.push_back({proxy_id, proxy.zone});
    placement_.emplace(nodes);
  }
  return placement_->rank_proxies(endpoint, count);
}

std::vector<ProxyId> ProxyTrunks::list_proxies() const {
  std::vector<ProxyId> proxy_ids;
  proxy_ids.reserve(proxies_.size());
  for (const auto& [proxy_id, proxy] : proxies_) proxy_ids.push_back(proxy_id);
  std::sort(proxy_ids.begin(), proxy_ids.end());  // Hash order would differ between simulations.
  return proxy_ids;
}

}  // namespace sigedge::gateway

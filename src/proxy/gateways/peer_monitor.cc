#include "proxy/gateways/peer_monitor.h"

#include <algorithm>
#include <utility>

#include "protocol/timing.h"

namespace sigedge::proxy {
namespace {

// A gateway that closes all of its trunks reports each loss on those that are still open. A report
// therefore counts only if some trunk outlives it by this long.
constexpr Duration kLossConfirmationDelay = 250ms;
// After a late heartbeat.
constexpr Duration kReliabilityDelay = 8s;
// The phones that a proxy has evicted ask for routes again in their next rounds.
constexpr Duration kSaturationHoldTime = 90s;
// Of a lost proxy that is no member. Phones then drop it because no plan lists it.
constexpr Duration kPeerLifetime = 10min;

}  // namespace

void PeerMonitor::set_membership(std::shared_ptr<const RoutePlanner> membership) {
  membership_ = std::move(membership);
  is_planner_outdated_ = true;
  for (const auto& [proxy_id, member] : membership_->get_members()) peers_.try_emplace(proxy_id);
}

void PeerMonitor::set_capacity(ProxyId proxy_id, const std::optional<RouteCapacity>& capacity) {
  const auto entry = capacities_.find(proxy_id);
  if (entry == capacities_.end() ? !capacity : capacity == entry->second) return;
  is_planner_outdated_ = true;
  if (capacity) {
    capacities_[proxy_id] = *capacity;
  } else {
    capacities_.erase(entry);
  }
}

void PeerMonitor::handle_report(MonotonicTime now, TrunkId trunk_id, const ProxyReport& report) {
  const Reporter new_reporter{now + timing::kJoinPropagationTime,
                              is_link_unreliable_ ? now + kReliabilityDelay / 2 : now, now};
  Reporter& reporter = reporters_.try_emplace(trunk_id, new_reporter).first->second;
  for (const ProxyId proxy_id : report.proxy_ids) {
    if (report.is_live) {
      if (reporter.live_ids.insert(proxy_id).second) ++peers_[proxy_id].live_report_count;
    } else if (reporter.live_ids.erase(proxy_id) != 0) {
      --peers_.at(proxy_id).live_report_count;
    }
  }
}

void PeerMonitor::handle_heartbeat(MonotonicTime now, TrunkId trunk_id) {
  const auto entry = reporters_.find(trunk_id);
  if (entry != reporters_.end() &&
      std::exchange(entry->second.heard_at, now) < now - timing::kMaxHeartbeatGap) {
    entry->second.reliable_at = now + kReliabilityDelay;
  }
}

void PeerMonitor::remove_trunks_if(const std::function<bool(TrunkId)>& is_closed) {
  std::erase_if(reporters_, [&](const auto& entry) {
    if (!is_closed(entry.first)) return false;
    for (const ProxyId proxy_id : entry.second.live_ids) --peers_.at(proxy_id).live_report_count;
    return true;
  });
}

void PeerMonitor::update_peers(MonotonicTime now) {
  if (!reporters_.empty()) {
    is_link_unreliable_ = std::ranges::none_of(reporters_, [&](const auto& entry) {
      return entry.second.reliable_at <= now &&
             entry.second.heard_at >= now - timing::kMaxHeartbeatGap;
    });
  }
  if (std::ranges::any_of(capacities_,
                          [](const auto& entry) { return entry.second.is_evicting(); })) {
    saturation_held_until_ = now + kSaturationHoldTime;
  }
  const bool has_complete_report = std::ranges::any_of(
      reporters_, [&](const auto& entry) { return entry.second.complete_at <= now; });
  std::set<ProxyId> lost_ids;
  for (auto& [proxy_id, peer] : peers_) {
    // A loss that was confirmed stands until some gateway reaches the proxy.
    const bool is_unreported = peer.live_report_count == 0 && proxy_id != own_id_ &&
                               (has_complete_report || is_lost(proxy_id));
    peer.unreported_since = is_unreported ? std::min(peer.unreported_since, now) : kNoDeadline;
    if (peer.unreported_since <= now - kLossConfirmationDelay) lost_ids.insert(proxy_id);
    peer.joined_at = lost_ids.contains(proxy_id) ? kNoDeadline : std::min(peer.joined_at, now);
  }
  std::erase_if(peers_, [&](const auto& entry) {
    const bool has_expired = entry.second.unreported_since < now - kPeerLifetime &&
                             !membership_->get_members().contains(entry.first);
    if (has_expired) capacities_.erase(entry.first);
    return has_expired;
  });
  if (!std::exchange(is_planner_outdated_, false) && lost_ids == lost_ids_) return;
  lost_ids_ = std::move(lost_ids);
  route_planner_ =
      std::make_shared<RoutePlanner>(membership_->apply_reports(lost_ids_, capacities_));
}

bool PeerMonitor::try_admit_route(MonotonicTime now, ProxyId proxy_id, std::size_t worker_count,
                                  RouteNeed need) {
  const auto get_capacity = [&](ProxyId id) {
    const auto entry = capacities_.find(id);
    return entry != capacities_.end() ? entry->second : RouteCapacity{};
  };
  const RouteCapacity capacity = get_capacity(proxy_id);
  const RouteCapacity own_capacity = get_capacity(own_id_);
  Peer& peer = peers_[proxy_id];
  if (!capacity.is_rate_measured &&
      (now >= saturation_held_until_ || peer.joined_at > now - kSaturationHoldTime))
    return true;
  const std::uint16_t route_rate = own_capacity.is_evicting()
                                       ? std::min(capacity.route_rate, own_capacity.route_rate)
                                       : capacity.route_rate;
  const std::size_t live_count = membership_->get_proxy_count() - count_lost_members();
  return peer.allowance.try_admit_route(now, route_rate, live_count * worker_count, need);
}

std::optional<ProxyId> PeerMonitor::find_proxy(ProxyTag tag) const {
  const auto peer = peers_.lower_bound(to_min_proxy_id(tag));
  if (peer == peers_.end() || to_proxy_tag(peer->first) != tag) return std::nullopt;
  return peer->first;
}

std::size_t PeerMonitor::count_lost_members() const {
  return std::ranges::count_if(
      lost_ids_, [&](ProxyId proxy_id) { return membership_->get_members().contains(proxy_id); });
}

}  // namespace sigedge::proxy

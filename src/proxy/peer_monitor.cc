#include "proxy/peer_monitor.h"

#include <algorithm>
#include <utility>

#include "protocol/limits.h"
#include "protocol/timing.h"

namespace sigedge::proxy {
namespace {

// A gateway that closes all of its trunks reports each loss on those that are still open. A report
// therefore counts only if its own trunk outlives it by this long.
constexpr Duration kLossConfirmationDelay = 250ms;
constexpr Duration kTrunkProbationTime = 8s;
// Applies instead to a trunk that replaces an unreliable one, while none of its heartbeats is late.
// It leaves phones 1 s of P2's bound for a proxy that crashes meanwhile.
constexpr Duration kTimelyProbationTime = timing::kMaxTakeoverDelay - 1s;
// A proxy that fails this often, each time within the settling time of the last, is flapping. It
// stays unlisted and causes no more alerts.
constexpr int kFlappingLossCount = 3;
// A cluster with too few others still lists it, and alerts phones only of a loss that lasts.
constexpr Duration kFlappingAlertDelay = 2s;

}  // namespace

void PeerMonitor::set_membership(std::shared_ptr<const RoutePlanner> membership) {
  membership_ = std::move(membership);
  route_planner_.reset();
  for (auto& [proxy_id, peer] : peers_) peer.is_member = false;
  for (const auto& [proxy_id, member] : membership_->get_members()) {
    Peer& peer = peers_[proxy_id];
    peer.zone = member.zone;
    peer.epoch = member.epoch;
    peer.is_member = true;
  }
}

void PeerMonitor::handle_report(MonotonicTime now, TrunkId trunk_id, bool is_live,
                                std::span<const ProxyId> proxy_ids) {
  const MonotonicTime reliable_at = is_link_unreliable_ ? now + kTimelyProbationTime : now;
  const Reporter new_reporter{now + timing::kJoinPropagationTime, reliable_at};
  Reporter& reporter = reporters_.try_emplace(trunk_id, new_reporter).first->second;
  for (const ProxyId proxy_id : proxy_ids) {
    if (is_live) {
      if (reporter.live_proxies.insert(proxy_id).second) ++peers_[proxy_id].live_report_count;
    } else if (reporter.live_proxies.erase(proxy_id) != 0) {
      Peer& peer = peers_.at(proxy_id);
      if (--peer.live_report_count == 0 && !peer.suspicion) {
        peer.suspicion = Suspicion{now + kLossConfirmationDelay, trunk_id};
      }
    }
  }
}

void PeerMonitor::handle_heartbeat(MonotonicTime now, TrunkId trunk_id, GatewayId gateway_id) {
  const auto entry = reporters_.find(trunk_id);
  if (entry == reporters_.end()) return;
  Reporter& reporter = entry->second;
  reporter.gateway_id = gateway_id;
  const MonotonicTime deadline =
      std::exchange(reporter.heartbeat_deadline, now + timing::kMaxHeartbeatGap);
  if (deadline >= now) return;
  if (deadline < reporter.reliable_at) reporter.reliable_at = now + kTrunkProbationTime;
  // A pause of either process makes each trunk late once, and all of them together.
  const auto [lateness, is_first] = late_gateways_.try_emplace(gateway_id);
  if (!is_first && lateness->second.arrived_at < deadline) {
    lateness->second.reliable_at = now + kTrunkProbationTime;
  }
  lateness->second.arrived_at = now;
}

bool PeerMonitor::is_reliable(MonotonicTime now, const Reporter& reporter) const {
  const auto lateness = late_gateways_.find(reporter.gateway_id);
  return reporter.reliable_at <= now &&
         (lateness == late_gateways_.end() || lateness->second.reliable_at <= now);
}

void PeerMonitor::remove_trunks_if(const std::function<bool(TrunkId)>& is_closed) {
  std::erase_if(reporters_, [&](const auto& entry) {
    if (!is_closed(entry.first)) return false;
    for (const ProxyId proxy_id : entry.second.live_proxies)
      --peers_.at(proxy_id).live_report_count;
    return true;
  });
}

PeerMonitor::Changes PeerMonitor::update_peers(MonotonicTime now, bool has_flows) {
  std::erase_if(late_gateways_, [&](const auto& entry) {
    return entry.second.arrived_at + kTrunkProbationTime <= now;
  });
  bool has_complete_report = false;
  is_link_unreliable_ |= !reporters_.empty();
  for (auto& [trunk_id, reporter] : reporters_) {
    if (!is_reliable(now, reporter) || reporter.heartbeat_deadline < now) continue;
    is_link_unreliable_ = false;
    has_complete_report |= reporter.complete_at <= now;
  }
  const bool lacks_standby = membership_->get_proxy_count() <= unlisted_.size() + 1;
  std::vector<Placement::Node> alerted_proxies;
  for (auto& [proxy_id, peer] : peers_) {
    if (proxy_id == own_id_) continue;
    if (now >= peer.loss_count_expires_at) peer.recent_loss_count = 0;
    bool needs_alert = lacks_standby && peer.is_lost && peer.live_report_count != 0;
    if (update_liveness(now, peer, has_complete_report)) {
      ++peer.recent_loss_count;
      peer.lost_epoch = peer.epoch;
      peer.loss_count_expires_at = now + settling_time_;
      needs_alert |= now < peer.in_use_until;
      if (peer.recent_loss_count > kFlappingLossCount && !unlisted_.contains(proxy_id)) {
        peer.deferred_alert_at = now + kFlappingAlertDelay;
      }
    }
    needs_alert &= peer.recent_loss_count <= kFlappingLossCount;
    if (now >= peer.deferred_alert_at) {
      peer.deferred_alert_at = kNoDeadline;
      needs_alert |= peer.is_lost;
    }
    if (needs_alert) alerted_proxies.push_back({proxy_id, peer.zone});
  }
  update_listing(now, has_flows);
  std::erase_if(peers_, [&](const auto& entry) {
    const Peer& peer = entry.second;
    return !peer.is_member && peer.live_report_count == 0 && now >= peer.in_use_until;
  });
  // To a worker whose own trunks are new, every proxy seems to be joining.
  return {std::move(alerted_proxies), update_joining_proxies(now) && has_complete_report};
}

std::optional<ProxyId> PeerMonitor::find_lost_proxy(ProxyTag tag) const {
  for (auto peer = peers_.lower_bound(to_min_proxy_id(tag));
       peer != peers_.end() && to_proxy_tag(peer->first) == tag; ++peer) {
    if (peer->second.is_lost) return peer->first;
  }
  return std::nullopt;
}

// A proxy that is back before its loss is confirmed has still failed: it has forgotten its flows.
bool PeerMonitor::update_liveness(MonotonicTime now, Peer& peer, bool has_complete_report) {
  const bool is_reported_live = peer.live_report_count != 0;
  bool has_failed = false;
  if (!peer.suspicion) {
    has_failed = has_complete_report && !is_reported_live && !peer.is_lost;
  } else if (now >= peer.suspicion->confirm_at) {
    const auto reporter = reporters_.find(peer.suspicion->trunk_id);
    has_failed = reporter != reporters_.end() && is_reliable(now, reporter->second);
    peer.suspicion.reset();
  }
  // Gateways of the first trunk version would never report its return.
  const bool is_outdated = reporters_.empty() && now >= peer.loss_count_expires_at;
  peer.is_lost = (peer.is_lost || has_failed) && !is_reported_live && !is_outdated;
  return has_failed;
}

void PeerMonitor::update_listing(MonotonicTime now, bool has_flows) {
  std::set<ProxyId> unlisted;
  std::vector<ProxyId> flapping;
  for (const auto& [proxy_id, peer] : peers_) {
    if (!peer.is_member) continue;
    if (peer.is_lost) {
      unlisted.insert(proxy_id);
    } else if (peer.recent_loss_count >= kFlappingLossCount) {
      flapping.push_back(proxy_id);
    }
  }
  if (membership_->get_proxy_count() >= unlisted.size() + flapping.size() + kRouteCount) {
    unlisted.insert(flapping.begin(), flapping.end());
  }

  std::vector<ProxyId> settled;
  for (auto& [proxy_id, peer] : peers_) {
    if (!peer.is_member || unlisted.contains(proxy_id)) {
      peer.settled_at = kNoDeadline;
      continue;
    }
    peer.in_use_until = now + settling_time_;
    peer.settled_at = std::min(peer.settled_at, has_flows ? now + settling_time_ : now);
    if (peer.settled_at <= now) settled.push_back(proxy_id);
  }

  if (!route_planner_ || settled != settled_) {
    settled_ = std::move(settled);
    std::vector<Placement::Node> nodes;
    nodes.reserve(settled_.size());
    for (const ProxyId proxy_id : settled_) nodes.push_back({proxy_id, peers_.at(proxy_id).zone});
    settled_placement_ = Placement(nodes);
  }
  if (!route_planner_ || unlisted != unlisted_) {
    unlisted_ = std::move(unlisted);
    route_planner_ = unlisted_.empty()
                         ? membership_
                         : std::make_shared<RoutePlanner>(membership_->omit_proxies(unlisted_));
  }
}

bool PeerMonitor::update_joining_proxies(MonotonicTime now) {
  const std::vector<Placement::Node> previous = std::exchange(joining_, {});
  for (const auto& [proxy_id, peer] : peers_) {
    if (proxy_id == own_id_ || peer.settled_at <= now || peer.settled_at == kNoDeadline) continue;
    // With its old epoch, it was cut off. It alerts no phone while its trunks are on probation.
    const bool is_on_probation = peer.lost_epoch == peer.epoch &&
                                 now < peer.settled_at - settling_time_ + kTrunkProbationTime;
    if (!is_on_probation && peer.live_report_count != 0 &&
        peer.recent_loss_count <= kFlappingLossCount) {
      joining_.push_back({proxy_id, peer.zone});
    }
  }
  return !std::ranges::includes(previous, joining_, {}, &Placement::Node::proxy_id,
                                &Placement::Node::proxy_id);
}

}  // namespace sigedge::proxy

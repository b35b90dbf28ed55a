#include "gateway/relay/proxy_trunks.h"

#include <algorithm>
#include <set>
#include <utility>

#include "protocol/limits.h"
#include "protocol/listener_endpoint.h"

namespace sigedge::gateway {
namespace {

// A proxy that is running reconnects within this time: the backoff of its channel and a handshake.
constexpr Duration kReconnectTime = 1s;
// After a partition, every proxy has the gateways of both sides within this time, and they all
// select the same core nodes (journal/0430-end-of-a-partition.md).
constexpr Duration kMinorityReportTime = timing::kJoinPropagationTime + timing::kCoreRecoveryTime;
// A phone may have no more routes than this, whatever the proxies ask for.
constexpr std::size_t kMinStandbyRouteCount = 2;

}  // namespace

bool ProxyTrunks::Proxy::is_live() const {
  return !trunks_by_worker.empty() && std::ranges::count(trunks_by_worker, nullptr) == 0;
}

bool ProxyTrunks::Proxy::is_responsive() const {
  return std::ranges::any_of(trunks_by_worker, [](const Trunk* trunk) {
    return trunk != nullptr && !trunk->is_unresponsive;
  });
}

void ProxyTrunks::add_trunk(MonotonicTime now, TrunkId trunk_id,
                            std::optional<ProxyId> certified_id) {
  Trunk trunk{TrunkWriter(output_, trunk_id), now, certified_id};
  trunk_index_[trunk_id] = &trunks_.emplace(trunk_id, std::move(trunk)).first->second;
}

std::optional<ProxyId> ProxyTrunks::touch_trunk(MonotonicTime now, TrunkId trunk_id) {
  const auto entry = trunk_index_.find(trunk_id);
  if (entry == trunk_index_.end()) return std::nullopt;
  Trunk& trunk = *entry->second;
  if (now - std::exchange(trunk.last_heard_at, now) > timing::kMaxTrunkTransitTime)
    trunk.resumed_at = now;
  trunk.is_unresponsive = false;
  return trunk.is_identified ? trunk.proxy_id : std::nullopt;
}

bool ProxyTrunks::identify_trunk(MonotonicTime now, TrunkId trunk_id, const ProxyStatus& status) {
  const auto entry = trunks_.find(trunk_id);
  if (entry == trunks_.end()) return false;
  Trunk& trunk = entry->second;
  const ProxyId expected_id = trunk.proxy_id.value_or(status.proxy_id);
  const bool names_worker = role_ == PeerRole::kListener && !trunk.is_identified;
  if (names_worker ? !is_listener_worker_id(expected_id, status.proxy_id)
                   : expected_id != status.proxy_id) {
    return false;
  }
  trunk.proxy_id = status.proxy_id;
  trunk.revocation_digest = status.revocation_digest;
  compare_revocations(trunk);
  trunk.is_busy = status.is_busy;
  trunk.epoch = status.epoch;
  cluster_ = trunk.cluster = status.cluster;
  cluster_zone_count_ = std::max(cluster_zone_count_, cluster_.zone_count);
  joined_at_ = std::min(joined_at_, now + timing::kJoinPropagationTime);
  max_proxy_count_ = std::max(max_proxy_count_, trunk.cluster.proxy_count);
  if (!std::exchange(trunk.is_identified, true)) send_live_proxies(trunk);

  // A restarted proxy may connect before its previous trunks have timed out, and those may still
  // deliver a late heartbeat. Every heartbeat reclaims its entry, so the live trunk wins.
  Proxy& proxy = proxies_[status.proxy_id];
  if (proxy.trunks_by_worker.empty()) ++capacity_version_;  // Peers may have an earlier process's.
  if (status.worker_index == 0 &&
      std::exchange(proxy.capacity, status.capacity) != status.capacity) {
    ++capacity_version_;
    placement_.reset();
    recent_placement_.reset();
  }
  const bool was_live = proxy.is_live();
  proxy.trunks_by_worker.resize(status.worker_count);
  const Trunk* previous_trunk = std::exchange(proxy.trunks_by_worker[status.worker_index], &trunk);
  if (previous_trunk == &trunk) return true;

  proxy.zone = status.zone;
  zone_count_.reset();
  placement_.reset();
  recent_placement_.reset();
  if (previous_trunk != nullptr) losses_[status.proxy_id] = {proxy.zone, now};
  proxy.is_stale = false;
  if (was_live) report_liveness(status.proxy_id, false);
  if (proxy.is_live()) report_liveness(status.proxy_id, true);
  return true;
}

void ProxyTrunks::remove_trunk(MonotonicTime now, TrunkId trunk_id) {
  trunk_index_.erase(trunk_id);
  if (const auto trunk = trunks_.extract(trunk_id)) detach_trunk(now, trunk.mapped());
}

void ProxyTrunks::close_trunk(MonotonicTime now, TrunkId trunk_id) {
  if (!trunks_.contains(trunk_id)) return;
  remove_trunk(now, trunk_id);
  output_.close_trunk(trunk_id);
}

void ProxyTrunks::close_all_trunks(MonotonicTime now) {
  reconnect_deadline_ = now + kReconnectTime;
  trunk_index_.clear();
  // No proxy has failed, so no trunk remains on which to report a loss.
  for (const auto& [trunk_id, trunk] : std::exchange(trunks_, {})) {
    detach_trunk(now, trunk);
    output_.close_trunk(trunk_id);
  }
}

void ProxyTrunks::remove_expired(MonotonicTime now) {
  max_proxy_count_ = 0;
  std::uint16_t zone_count = 0;
  std::optional<Duration> link_delay;
  for (auto next = trunks_.begin(); next != trunks_.end();) {
    auto& [trunk_id, trunk] = *next++;
    const Duration silence = now - trunk.last_heard_at;
    trunk.is_unresponsive = silence > timing::kMaxHeartbeatGap;
    if (trunk.is_identified && !trunk.is_unresponsive) {
      link_delay =
          std::min(link_delay.value_or(Duration::max()),
                   std::max(trunk.writer.get_load().get_delay(), trunk.pings.get_ping_delay()));
    }
    if (trunk.writer.has_timed_out(silence)) {
      close_trunk(now, trunk_id);
    } else {
      max_proxy_count_ = std::max(max_proxy_count_, trunk.cluster.proxy_count);
      zone_count = std::max(zone_count, trunk.cluster.zone_count);
    }
  }
  link_delay_ = link_delay.value_or(0s);
  if (zone_count != 0) cluster_zone_count_ = zone_count;
  update_minority(now);
  update_ranks(now);
  update_stale_proxies(now);
  report_demotions();
  const Duration settling_time =
      timing::compute_membership_settling_time(cluster_.keepalive_interval);
  const auto has_settled = [&](const auto& loss) {
    return now - loss.second.lost_at > settling_time;
  };
  if (std::erase_if(losses_, has_settled) != 0) recent_placement_.reset();
  if (now >= next_revocation_sample_at_) {
    next_revocation_sample_at_ = now + 2 * timing::kTrunkHeartbeatInterval;
    required_revocation_version_ = std::exchange(sampled_revocation_version_, revocation_version_);
  }
}

void ProxyTrunks::set_revocation_digest(std::uint64_t digest) {
  if (std::exchange(revocation_digest_, digest) == digest) return;
  ++revocation_version_;
  for (auto& [trunk_id, trunk] : trunks_) compare_revocations(trunk);
}

void ProxyTrunks::compare_revocations(Trunk& trunk) const {
  if (trunk.revocation_digest == revocation_digest_) trunk.revocation_version = revocation_version_;
}

bool ProxyTrunks::is_flow_checked(ProxyId proxy_id, const EndpointId& endpoint,
                                  std::uint64_t checked_version) const {
  if (checked_version >= required_revocation_version_) return true;
  const Trunk* trunk = find_trunk(proxy_id, endpoint);
  return trunk == nullptr || trunk->revocation_version >= required_revocation_version_;
}

TrunkHealth ProxyTrunks::get_health(MonotonicTime now, ProxyId proxy_id,
                                    const EndpointId& endpoint) {
  Trunk* trunk = find_trunk(proxy_id, endpoint);
  if (trunk == nullptr) return TrunkHealth::kMissing;
  const bool has_missed_ping =
      std::min(trunk->pings.get_lateness(now), now - trunk->last_heard_at) > timing::kPingInterval;
  const bool is_unresponsive = trunk->is_unresponsive || has_missed_ping;
  if (trunk->writer.has_backlog()) {
    const bool is_late = trunk->writer.get_load().get_delay() > timing::kMaxRetransmissionTimeout;
    return is_unresponsive || is_late ? TrunkHealth::kStalled : TrunkHealth::kCongested;
  }
  if (is_unresponsive) return TrunkHealth::kUnresponsive;
  if (trunk->is_busy) return TrunkHealth::kCongested;
  const bool is_slow = ranking_.get_rank(static_cast<std::uint64_t>(proxy_id)) == PeerRank::kSlow;
  return is_slow ? TrunkHealth::kSlow : TrunkHealth::kResponsive;
}

std::optional<AdmissionLevel> ProxyTrunks::get_admission_level(MonotonicTime now, ProxyId proxy_id,
                                                               const EndpointId& endpoint) {
  const Trunk* trunk = find_trunk(proxy_id, endpoint);
  if (trunk == nullptr) return std::nullopt;
  AdmissionLevel level = trunk->admission.get_level(now);
  // A message and its acknowledgement both pass the queue of this gateway's link.
  if (link_delay_ > timing::kPingInterval) {
    level.queue_delay += 2 * link_delay_;
    return level;
  }
  if (level.admits_all() && get_health(now, proxy_id, endpoint) >= TrunkHealth::kUnresponsive) {
    return std::nullopt;
  }
  return level;
}

bool ProxyTrunks::send_message(ProxyId proxy_id, const EndpointId& endpoint,
                               const TrunkMessage& message, std::optional<IdentityHash> identity) {
  Trunk* trunk = find_trunk(proxy_id, endpoint);
  if (trunk == nullptr) return false;
  const bool is_sent = trunk->writer.send_message(message, identity);
  if (!is_sent) ++overflow_count_;
  return is_sent;
}

void ProxyTrunks::send_status(TrunkId trunk_id, const GatewayStatus& status) {
  Trunk& trunk = trunks_.at(trunk_id);
  if (trunk.capacity_version != capacity_version_) send_capacities(trunk);
  if (trunk.writer.send_message(status)) trunk.last_answered_at = trunk.last_heard_at;
}

void ProxyTrunks::answer_ping(MonotonicTime now, TrunkId trunk_id, const Ping& ping) {
  Trunk& trunk = trunks_.at(trunk_id);
  trunk.pings.record_ping(now, ping);
  trunk.writer.send_message(ping);
}

void ProxyTrunks::set_demotions(TrunkId trunk_id, std::vector<Demotion> demotions) {
  trunks_.at(trunk_id).demotions = std::move(demotions);
  report_demotions();
}

bool ProxyTrunks::is_avoided(GatewayId gateway_id) const {
  return std::ranges::count(majority_report_.demotions, gateway_id, &Demotion::gateway_id) != 0;
}

bool ProxyTrunks::has_lost_epoch(ShortEpoch epoch, const EndpointId& endpoint) const {
  return !losses_.empty() && std::ranges::none_of(proxies_, [&](const auto& entry) {
    const Trunk* trunk = find_trunk(entry.first, endpoint);
    return trunk != nullptr && trunk->epoch == epoch;
  });
}

// Only an avoided gateway's fragments have a faster way. After a silence, it may be avoided and not
// know it yet. A fragment that a link's queue has delayed would only pass that queue twice more.
bool ProxyTrunks::is_late(MonotonicTime now, TrunkId trunk_id, const ReturnRequest& request,
                          GatewayId own_id) const {
  const Trunk& trunk = trunks_.at(trunk_id);
  const Duration delay = trunk.pings.get_transit_delay(now, request.sent_at);
  if (is_avoided(own_id)) return delay > timing::kPingInterval;
  return delay > timing::kMaxTrunkTransitTime && now - delay < trunk.resumed_at;
}

void ProxyTrunks::return_frame(TrunkId trunk_id, const RelayedFrame& relayed) {
  TrunkWriter& writer = trunks_.at(trunk_id).writer;
  if (!writer.send_message(ReturnedFrame{relayed}, hash_identity(relayed.identity)))
    ++overflow_count_;
}

void ProxyTrunks::broadcast_message(const TrunkMessage& message) {
  for (auto& [trunk_id, trunk] : trunks_) {
    if (trunk.is_identified) trunk.writer.send_message(message);
  }
}

void ProxyTrunks::answer_delayed_heartbeats(const GatewayStatus& status) {
  for (const auto& [trunk_id, trunk] : trunks_) {
    if (trunk.is_identified &&
        trunk.last_heard_at - trunk.last_answered_at > timing::kMaxHeartbeatGap) {
      send_status(trunk_id, status);
    }
  }
}

void ProxyTrunks::set_detours(TrunkId trunk_id, std::vector<Detour> detours) {
  trunks_.at(trunk_id).detours = std::move(detours);
}

std::optional<GatewayId> ProxyTrunks::find_detour(ProxyId proxy_id, const EndpointId& endpoint,
                                                  CoreNodeId node) const {
  const Trunk* trunk = find_trunk(proxy_id, endpoint);
  if (trunk == nullptr) return std::nullopt;
  const auto detour = std::ranges::find(trunk->detours, node, &Detour::core_node);
  return detour == trunk->detours.end() ? std::nullopt : std::optional(detour->gateway_id);
}

void ProxyTrunks::update_minority(MonotonicTime now) {
  zone_count_ = count_responsive_zones();
  // After a pause of this worker, the heartbeats are still unread.
  const bool was_paused = now - std::exchange(zones_counted_at_, now) >
                          timing::kMaxHeartbeatGap - timing::kTrunkHeartbeatInterval;
  if (!is_minority() || was_paused || now < joined_at_) return;
  minority_zone_count_ = *zone_count_;
  minority_reported_until_ = now + kMinorityReportTime;
}

void ProxyTrunks::update_ranks(MonotonicTime now) {
  std::vector<PeerMeasurement> measurements;
  for (const ProxyId proxy_id : list_proxies()) {
    PeerMeasurement& measurement = measurements.emplace_back();
    measurement.peer_id = static_cast<std::uint64_t>(proxy_id);
    for (const Trunk* trunk : proxies_.at(proxy_id).trunks_by_worker) {
      if (trunk == nullptr) continue;
      measurement.delay = std::max(measurement.delay, trunk->pings.get_delay(now));
      measurement.is_silent |= trunk->pings.get_lateness(now) > timing::kPingInterval;
    }
  }
  ranking_.update_ranks(now, measurements);
}

// The delay that all proxies have in common is that of the gateway's own link.
void ProxyTrunks::update_stale_proxies(MonotonicTime now) {
  constexpr Duration kMaxStaleness = 1s;
  std::map<ProxyId, Duration> delays;
  Duration common_delay = Duration::max();
  for (const auto& [proxy_id, proxy] : proxies_) {
    if (!proxy.is_live()) continue;
    Duration& delay = delays[proxy_id] = Duration::max();
    for (const Trunk* trunk : proxy.trunks_by_worker)
      delay = std::min(delay, trunk->pings.get_staleness(now));
    common_delay = std::min(common_delay, delay);
  }
  for (const auto& [proxy_id, delay] : delays) {
    bool& is_stale = proxies_.at(proxy_id).is_stale;
    if (is_stale == (delay - common_delay > (is_stale ? kMaxStaleness / 2 : kMaxStaleness)))
      continue;
    is_stale = !is_stale;
    report_liveness(proxy_id, !is_stale);
  }
}

// A silent proxy still counts, so that the smaller side of a partition has no majority.
void ProxyTrunks::report_demotions() {
  struct Votes {
    std::size_t demoted_count = 0;
    std::size_t silent_count = 0;
  };
  std::map<GatewayId, Votes> votes_by_gateway;
  std::size_t voter_count = 0;
  for (const auto& [trunk_id, trunk] : trunks_) {
    voter_count += trunk.is_identified ? 1 : 0;
    for (const auto& [gateway_id, is_silent] : trunk.demotions) {
      Votes& votes = votes_by_gateway[gateway_id];
      ++votes.demoted_count;
      votes.silent_count += is_silent ? 1 : 0;
    }
  }
  std::vector<Demotion>& demotions = majority_report_.demotions;
  demotions.clear();
  for (const auto& [gateway_id, votes] : votes_by_gateway) {
    if (2 * votes.demoted_count > voter_count &&
        demotions.size() < DemotionReport::kMaxGatewayCount) {
      demotions.push_back({gateway_id, 2 * votes.silent_count > voter_count});
    }
  }
  for (auto& [trunk_id, trunk] : trunks_) {
    if (trunk.is_identified && trunk.reported_demotions != demotions &&
        trunk.writer.send_message(majority_report_)) {
      trunk.reported_demotions = demotions;
    }
  }
}

std::vector<ProxyId> ProxyTrunks::rank_proxies(const EndpointId& endpoint, std::size_t count) {
  if (!placement_) placement_ = make_placement(/*includes_lost_proxies=*/false);
  return placement_->rank_proxies(endpoint, count);
}

std::vector<ProxyId> ProxyTrunks::list_routes(const EndpointId& endpoint) {
  if (role_ == PeerRole::kListener) return rank_proxies(endpoint, 1);  // Its directory.
  if (losses_.empty()) return rank_proxies(endpoint, kRouteCount);
  std::vector<ProxyId> routes = get_recent_placement().rank_proxies(endpoint, kRouteCount);
  for (const ProxyId proxy_id : rank_proxies(endpoint, kRouteCount)) {
    if (std::ranges::count(routes, proxy_id) == 0) routes.push_back(proxy_id);
  }
  return routes;
}

const Placement& ProxyTrunks::get_recent_placement() {
  if (!recent_placement_) recent_placement_ = make_placement(/*includes_lost_proxies=*/true);
  return *recent_placement_;
}

std::vector<ProxyId> ProxyTrunks::list_proxies() const {
  std::vector<ProxyId> proxy_ids;
  proxy_ids.reserve(proxies_.size());
  for (const auto& [proxy_id, proxy] : proxies_) proxy_ids.push_back(proxy_id);
  std::sort(proxy_ids.begin(), proxy_ids.end());  // Hash order would differ between simulations.
  return proxy_ids;
}

RouteLosses ProxyTrunks::get_route_losses(MonotonicTime now, const EndpointId& endpoint) {
  // Any listener may have any endpoint.
  if (role_ == PeerRole::kListener) {
    const bool is_missing = proxies_.empty() || may_lack_proxy();
    return {.has_missing_trunk = is_missing,
            .is_reconnecting = is_missing && now < reconnect_deadline_};
  }
  const std::size_t known_count =
      proxies_.size() + std::ranges::count_if(losses_, [&](const auto& loss) {
        return !proxies_.contains(loss.first);
      });
  // A proxy of which nothing is known may have any endpoint.
  RouteLosses losses{.has_missing_trunk = proxies_.empty() || known_count < max_proxy_count_};

  std::size_t loss_count = 0;
  for (const ProxyId proxy_id : get_recent_placement().rank_proxies(endpoint, kRouteCount)) {
    const auto loss = losses_.find(proxy_id);
    if (loss != losses_.end()) ++loss_count;
    if (find_trunk(proxy_id, endpoint) != nullptr) continue;
    losses.has_missing_trunk = true;
    losses.is_reconnecting |= loss != losses_.end() && now < loss->second.reconnect_deadline;
  }
  losses.is_reconnecting |= losses.has_missing_trunk && now < reconnect_deadline_;
  losses.may_lack_routes = loss_count >= std::min(get_active_route_count(), kMinStandbyRouteCount);
  return losses;
}

ProxyTrunks::Trunk* ProxyTrunks::find_trunk(ProxyId proxy_id, const EndpointId& endpoint) const {
  const auto proxy = proxies_.find(proxy_id);
  if (proxy == proxies_.end()) return nullptr;
  const std::vector<Trunk*>& trunks = proxy->second.trunks_by_worker;
  return trunks[select_worker(get_shard(endpoint), trunks.size())];
}

void ProxyTrunks::detach_trunk(MonotonicTime now, const Trunk& trunk) {
  const auto entry = trunk.is_identified ? proxies_.find(*trunk.proxy_id) : proxies_.end();
  if (entry == proxies_.end()) return;
  Proxy& proxy = entry->second;
  if (std::ranges::count(proxy.trunks_by_worker, &trunk) == 0) return;

  if (proxy.is_live()) report_liveness(entry->first, false);
  const bool was_silent = now - trunk.last_heard_at > timing::kTrunkSilenceTimeout;
  losses_[entry->first] = {proxy.zone, now, was_silent ? now : now + kReconnectTime};
  std::ranges::replace(proxy.trunks_by_worker, &trunk, nullptr);
  if (std::ranges::count(proxy.trunks_by_worker, nullptr) != std::ssize(proxy.trunks_by_worker))
    return;
  proxies_.erase(entry);
  placement_.reset();
}

std::size_t ProxyTrunks::count_responsive_zones() const {
  std::set<std::string_view> zones;
  for (const auto& [proxy_id, proxy] : proxies_) {
    if (proxy.is_responsive()) zones.insert(proxy.zone);
  }
  return zones.size();
}

void ProxyTrunks::report_liveness(ProxyId proxy_id, bool is_live) {
  if (role_ == PeerRole::kProxy) broadcast_message(ProxyReport{is_live, {proxy_id}});
}

void ProxyTrunks::send_live_proxies(Trunk& trunk) {
  if (role_ != PeerRole::kProxy) return;
  ProxyReport report{.is_live = true};
  for (const ProxyId proxy_id : list_proxies()) {
    if (!proxies_.at(proxy_id).is_live() || proxies_.at(proxy_id).is_stale) continue;
    if (report.proxy_ids.size() == ProxyReport::kMaxProxyCount) {
      trunk.writer.send_message(report);
      report.proxy_ids.clear();
    }
    report.proxy_ids.push_back(proxy_id);
  }
  trunk.writer.send_message(report);
}

void ProxyTrunks::send_capacities(Trunk& trunk) {
  CapacityReport report;
  for (const ProxyId proxy_id : list_proxies()) {
    if (report.capacities.size() == CapacityReport::kMaxProxyCount) {
      trunk.writer.send_message(std::exchange(report, {}));
    }
    report.capacities.emplace_back(proxy_id, proxies_.at(proxy_id).capacity);
  }
  if (trunk.writer.send_message(report)) trunk.capacity_version = capacity_version_;
}

Placement ProxyTrunks::make_placement(bool includes_lost_proxies) const {
  std::vector<Placement::Node> nodes;
  nodes.reserve(proxies_.size());
  for (const auto& [proxy_id, proxy] : proxies_) {
    nodes.push_back({proxy_id, proxy.zone, proxy.capacity.value_or(RouteCapacity{})});
  }
  for (const auto& [proxy_id, loss] : losses_) {
    if (includes_lost_proxies && !proxies_.contains(proxy_id))
      nodes.push_back({proxy_id, loss.zone});
  }
  return Placement(nodes);
}

}  // namespace sigedge::gateway

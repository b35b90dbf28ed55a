#include "protocol/routing/route_planner.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <utility>

#include "crypto/hash.h"

namespace sigedge {
namespace {

using Candidate = Placement::Candidate;
using Candidates = Placement::Candidates;

// Moving a route that works gains a phone nothing, so its probability is lower by this much than a
// third route's.
constexpr double kMovePenalty = 0.375;

bool has_zone(const Candidates& candidates, std::uint16_t zone_index) {
  return std::ranges::count(candidates, zone_index, &Candidate::zone_index) != 0;
}

// Returns at most `target_count` of `ranked`, in different zones as far as a phone can afford that.
// It adds one route to those that are open, or any number if none is.
Candidates select_routes(const Candidates& ranked, std::size_t target_count,
                         const RouteRequest& request) {
  const auto is_open = [&](const Candidate& candidate) {
    return absl::c_linear_search(request.open_ids, candidate.proxy_id);
  };
  Candidates open_zones;  // One open route of each.
  Candidates kept;        // Likewise, if its proxy's share has the endpoint.
  for (const Candidate& candidate : ranked) {
    if (!is_open(candidate)) continue;
    if (!has_zone(open_zones, candidate.zone_index)) open_zones.push_back(candidate);
    if (candidate.is_in_share && !has_zone(kept, candidate.zone_index)) kept.push_back(candidate);
  }
  // A proxy that has room for third routes keeps one outside its share until that is replaced.
  const auto is_tolerated = [&](const Candidate& candidate) {
    return candidate.is_in_share || candidate.admission > RouteCapacity::kAllSecondRoutes;
  };
  const bool is_complete =
      std::cmp_greater_equal(std::ranges::count_if(open_zones, is_tolerated), target_count);
  const std::size_t required_count = std::min<std::size_t>(target_count, 2);
  const std::size_t open_count = std::ranges::count_if(ranked, is_open);
  std::size_t new_count = 0;
  const auto is_admitted = [&](const Candidate& candidate, bool is_preferred) {
    const double level = 1.0 * candidate.admission / RouteCapacity::kAllSecondRoutes;
    if (is_preferred && !is_complete && has_zone(kept, candidate.zone_index)) return false;
    // A second route in the first one's zone is better than one that the phone cannot reach.
    if (is_preferred && open_count + new_count < required_count &&
        absl::c_linear_search(request.failed_ids, candidate.proxy_id))
      return false;
    if (open_count + new_count == 0) return true;
    RouteNeed need = is_complete ? RouteNeed::kMove : RouteNeed::kThird;
    if (open_count + new_count < required_count ||
        (is_preferred && new_count == 0 && open_zones.size() < required_count &&
         !has_zone(open_zones, candidate.zone_index))) {
      need = RouteNeed::kSecond;
    } else if (!is_preferred || (new_count != 0 && open_count != 0)) {
      return false;
    }
    const double penalty = need == RouteNeed::kSecond ? 0 : 1 + (is_complete ? kMovePenalty : 0);
    return request.draw < level - penalty &&
           (!request.try_admit_route || request.try_admit_route(candidate.proxy_id, need));
  };

  Candidates selected;
  for (const bool is_preferred : {true, false}) {
    for (const Candidate& candidate : ranked) {
      if (selected.size() >= target_count) break;
      const bool fills_zone = is_open(candidate) && is_tolerated(candidate) &&
                              !has_zone(selected, candidate.zone_index);
      if (!is_preferred && !fills_zone && selected.size() >= required_count) continue;
      const bool is_eligible =
          is_preferred
              ? candidate.is_in_share && !has_zone(selected, candidate.zone_index)
              : std::ranges::count(selected, candidate.proxy_id, &Candidate::proxy_id) == 0;
      if (!is_eligible || (!is_open(candidate) && !is_admitted(candidate, is_preferred))) continue;
      new_count += is_open(candidate) ? 0 : 1;
      selected.push_back(candidate);
    }
  }
  return selected;
}

}  // namespace

double compute_admission_draw(const EndpointId& endpoint, std::uint64_t round_number) {
  constexpr std::uint64_t kGoldenRatio = 0x9e3779b97f4a7c15;
  const std::uint64_t value = compute_rendezvous_weight(endpoint, 0) + round_number * kGoldenRatio;
  return static_cast<double>(value >> 11) * 0x1p-53;
}

RoutePlanner::RoutePlanner(std::span<const ProxyMember> proxies) {
  for (const ProxyMember& proxy : proxies) {
    const ProxyId proxy_id = make_proxy_id(proxy.name);
    registered_ids_.insert(proxy_id);
    if (proxy.is_draining || proxy.addresses.empty()) continue;
    members_[proxy_id] = proxy;
    is_dual_stack_ |= proxy.addresses.size() > 1;
    Bytes entries;
    ByteWriter writer(entries);
    for (const SocketAddress& address : proxy.addresses) {
      write_route_list(writer, {.entries = {{proxy_id, address, proxy.epoch}}});
    }
    member_digests_[proxy_id] = ByteReader(compute_sha256({entries})).read_u32();
  }
  index_members({}, {});
}

RoutePlanner RoutePlanner::apply_reports(const std::set<ProxyId>& lost_proxies,
                                         const std::map<ProxyId, RouteCapacity>& capacities) const {
  RoutePlanner planner = *this;
  planner.index_members(lost_proxies, capacities);
  return planner;
}

void RoutePlanner::index_members(const std::set<ProxyId>& lost_proxies,
                                 const std::map<ProxyId, RouteCapacity>& capacities) {
  std::vector<Placement::Node> nodes;
  has_traffic_classes_ = true;
  for (const auto& [proxy_id, member] : members_) {
    const auto capacity = capacities.find(proxy_id);
    nodes.push_back({proxy_id, member.zone});
    if (capacity != capacities.end()) {
      nodes.back().capacity = capacity->second;
    } else if (!lost_proxies.contains(proxy_id)) {
      has_traffic_classes_ = false;
    }
  }
  const auto first_lost = std::partition(nodes.begin(), nodes.end(), [&](const auto& node) {
    return !lost_proxies.contains(node.proxy_id);
  });
  admissions_.clear();
  for (const Placement::Node& node : std::span(nodes.begin(), first_lost)) {
    if (node.capacity.share == 0) continue;
    admissions_[node.proxy_id] = 1.0 * node.capacity.admission / RouteCapacity::kAllSecondRoutes;
  }
  saturated_count_ =
      std::ranges::count_if(admissions_, [](const auto& entry) { return entry.second <= 1; });
  placement_ = Placement(nodes);
  live_placement_ = Placement({nodes.begin(), first_lost});
  lost_placement_ = Placement({first_lost, nodes.end()});
}

// The phone's least saturated route counts as its first, which it always keeps.
absl::InlinedVector<ProxyId, kRouteCount> RoutePlanner::select_evictions(
    const RouteRequest& request) const {
  absl::InlinedVector<std::pair<double, ProxyId>, kRouteCount> routes;
  for (const ProxyId proxy_id : request.open_ids) {
    const auto entry = admissions_.find(proxy_id);
    if (entry != admissions_.end()) routes.emplace_back(entry->second, proxy_id);
  }
  std::ranges::sort(routes, std::greater());
  absl::InlinedVector<ProxyId, kRouteCount> evicted_ids;
  for (std::size_t index = 1; index < routes.size(); ++index) {
    const auto [admission, proxy_id] = routes[index];
    // Without a third zone, no third route gives way first.
    const double margin = index > 1 ? 0 : live_placement_.get_zone_count() < kRouteCount ? 0.5 : 1;
    if (request.draw >= admission + margin) evicted_ids.push_back(proxy_id);
  }
  return evicted_ids;
}

RoutePlan RoutePlanner::plan_routes(const EndpointId& endpoint, RouteRequest request) const {
  RoutePlan plan{.evicted_ids = select_evictions(request)};
  absl::InlinedVector<ProxyId, kRouteCount> open_ids;
  std::ranges::copy_if(request.open_ids, std::back_inserter(open_ids), [&](ProxyId proxy_id) {
    return !absl::c_linear_search(plan.evicted_ids, proxy_id);
  });
  request.open_ids = open_ids;

  // A lost zone gets no substitute, unless the phone would be left with one route.
  const std::size_t target_count =
      std::min(request.max_route_count, std::max<std::size_t>(live_placement_.get_zone_count(), 2));
  Candidates ranked = live_placement_.rank_candidates(endpoint, kRouteCount);
  const std::span best(ranked.data(), std::min(target_count, ranked.size()));
  const bool is_in_place = std::ranges::all_of(best, [&](const Candidate& candidate) {
    return candidate.is_in_share && absl::c_linear_search(request.open_ids, candidate.proxy_id);
  });
  if (!is_in_place) ranked = live_placement_.rank_candidates(endpoint, members_.size());
  if (!request.failed_ids.empty()) {
    std::stable_partition(ranked.begin(), ranked.end(), [&](const Candidate& candidate) {
      return !absl::c_linear_search(request.failed_ids, candidate.proxy_id);
    });
  }

  plan.has_reply_capacity = std::ranges::all_of(ranked, [&](const Candidate& candidate) {
    return candidate.has_reply_capacity ||
           !absl::c_linear_search(request.open_ids, candidate.proxy_id);
  });
  plan.has_capacity = std::ranges::none_of(ranked, [&](const Candidate& candidate) {
    return candidate.admission < RouteCapacity::kMaxAdmission &&
           absl::c_linear_search(request.open_ids, candidate.proxy_id);
  });
  const auto add_proxies = [&](const Candidates& candidates, std::size_t max_count) {
    for (const Candidate& candidate : candidates) {
      if (plan.proxy_ids.size() >= std::min(max_count, kRouteCount)) return;
      if (absl::c_linear_search(plan.proxy_ids, candidate.proxy_id)) continue;
      plan.proxy_ids.push_back(candidate.proxy_id);
    }
  };
  const Candidates lost = lost_placement_.rank_candidates(endpoint, kRouteCount);
  add_proxies(select_routes(ranked, target_count, request), kRouteCount);
  if (request.is_isolated) add_proxies(lost.empty() ? ranked : lost, plan.proxy_ids.size() + 1);
  plan.route_count = plan.proxy_ids.size();
  if (plan.route_count == kRouteCount && !request.gateway_zone.empty()) {
    auto* const last = std::ranges::find(
        plan.proxy_ids, request.gateway_zone,
        [&](ProxyId proxy_id) -> std::string_view { return members_.at(proxy_id).zone; });
    if (last != plan.proxy_ids.end()) std::rotate(last, last + 1, plan.proxy_ids.end());
  }
  // A phone whose routes all fail then finds the first proxy that returns.
  add_proxies(ranked, kRouteCount);
  add_proxies(lost, kRouteCount);
  return plan;
}

RouteList RoutePlanner::make_route_list(const RoutePlan& plan, bool is_ipv4) const {
  RouteList routes{.digest = compute_digest(plan, is_ipv4)};
  for (const ProxyId proxy_id : plan.proxy_ids) {
    const ProxyMember& member = members_.at(proxy_id);
    routes.entries.push_back({proxy_id, member.select_address(is_ipv4), member.epoch});
  }
  return routes;
}

std::uint32_t RoutePlanner::compute_digest(const RoutePlan& plan, bool is_ipv4) const {
  constexpr std::uint32_t kMultiplier = 0x01000193;
  std::uint32_t digest = is_dual_stack_ && !is_ipv4 ? 1 : 0;
  for (const ProxyId proxy_id : plan.proxy_ids) {
    digest = digest * kMultiplier + member_digests_.at(proxy_id);
  }
  return std::max(digest, 1U);
}

}  // namespace sigedge

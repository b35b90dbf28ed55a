#include "proxy/gateways/gateway_selector.h"

#include <algorithm>
#include <set>
#include <tuple>
#include <utility>

namespace sigedge::proxy {
namespace {

const GatewayChoice* find_least(std::span<const GatewayChoice> choices, const auto& get_rank) {
  return choices.empty() ? nullptr : &*std::ranges::min_element(choices, {}, get_rank);
}

std::pair<bool, bool> get_offer_rank(const auto& gateway) {
  return {gateway.is_minority || gateway.is_unresponsive, gateway.is_avoided};
}

}  // namespace

GatewayChoice GatewaySelector::Candidate::make_choice() const {
  const auto& [trunk_id, status] = *trunk;
  return {trunk_id, make_gateway_id(status.worker.process_id), is_avoided, is_minority,
          is_unresponsive};
}

const GatewayChoice* find_choice(std::span<const GatewayChoice> choices, GatewayId gateway_id) {
  const auto choice = std::ranges::find(choices, gateway_id, &GatewayChoice::gateway_id);
  return choice == choices.end() ? nullptr : &*choice;
}

const GatewayChoice* find_substitute(std::span<const GatewayChoice> choices) {
  return find_least(choices, [](const GatewayChoice& choice) {
    return std::pair(choice.is_minority, choice.is_avoided);
  });
}

const GatewayChoice* find_first_offer(std::span<const GatewayChoice> choices) {
  return find_least(choices, [](const GatewayChoice& choice) { return get_offer_rank(choice); });
}

// Workers suppress duplicates separately, so none may stand in for another of its process (I8).
GatewaySelector::Candidate GatewaySelector::Gateway::select_worker(
    const EndpointId& endpoint) const {
  const std::uint64_t weight = compute_rendezvous_weight(endpoint, process_id);
  return {trunks_by_worker[weight % trunks_by_worker.size()], weight, is_avoided};
}

bool GatewaySelector::update_status(TrunkId trunk_id, const GatewayStatus& status) {
  unresponsive_ids_.erase(trunk_id);
  const auto [entry, is_new] = statuses_.try_emplace(trunk_id);
  const GatewayStatus previous = std::exchange(entry->second, status);
  const bool needs_index = is_new || previous.worker != status.worker ||
                           previous.zone != status.zone ||
                           previous.sender_instance != status.sender_instance;
  if (needs_index) index_gateways();
  return needs_index || previous.core_nodes != status.core_nodes;
}

bool GatewaySelector::mark_unresponsive(TrunkId trunk_id) {
  const auto entry = statuses_.find(trunk_id);
  if (entry == statuses_.end()) return false;
  unresponsive_ids_.insert(trunk_id);
  return !std::exchange(entry->second.core_nodes, {}).empty();
}

void GatewaySelector::remove_trunk(TrunkId trunk_id) {
  unresponsive_ids_.erase(trunk_id);
  if (statuses_.erase(trunk_id) != 0) index_gateways();
}

void GatewaySelector::update_avoidance(const GatewayMonitor& monitor) {
  for (Gateway& gateway : gateways_) {
    gateway.is_avoided = monitor.is_avoided(make_gateway_id(gateway.process_id));
  }
}

GatewayChoices GatewaySelector::list_choices(const EndpointId& endpoint,
                                             ClusterTime deadline) const {
  Candidates candidates = list_candidates(endpoint, deadline);
  sort_candidates(endpoint, candidates, /*is_offer=*/false);
  GatewayChoices choices;
  for (const Candidate& candidate : candidates) choices.push_back(candidate.make_choice());
  return choices;
}

GatewayOfferFrame GatewaySelector::make_offer(const EndpointId& endpoint,
                                              ClusterTime deadline) const {
  Candidates candidates = list_candidates(endpoint, deadline);
  sort_candidates(endpoint, candidates, /*is_offer=*/true);
  GatewayOfferFrame offer{.is_minority = candidates.empty() ||
                                         get_offer_rank(candidates.front()).first ||
                                         deadline > candidates.front().trunk->second.max_deadline};
  const std::size_t count = std::min(candidates.size(), offer.gateway_ids.size());
  for (std::size_t index = 0; index < count; ++index) {
    offer.gateway_ids[index] = candidates[index].make_choice().gateway_id;
  }
  return offer;
}

std::vector<Detour> GatewaySelector::plan_detours() const {
  struct Reach {
    std::size_t gateway_count = 0;
    std::uint64_t process_id = 0;  // Of the gateway that the node's ID selects among them.
  };
  std::map<CoreNodeId, Reach> reaches;
  for (const Gateway& gateway : gateways_) {
    std::map<CoreNodeId, std::size_t> worker_counts;
    for (const LiveTrunk* trunk : gateway.trunks_by_worker) {
      if (trunk == nullptr) continue;
      for (const CoreNodeId node : trunk->second.core_nodes) ++worker_counts[node];
    }
    for (const auto& [node, worker_count] : worker_counts) {
      if (worker_count < gateway.trunks_by_worker.size()) continue;
      Reach& reach = reaches[node];
      const std::uint64_t mask = std::uint64_t{static_cast<std::uint32_t>(node)} << 32;
      if (reach.gateway_count++ == 0 || (gateway.process_id ^ mask) > (reach.process_id ^ mask)) {
        reach.process_id = gateway.process_id;
      }
    }
  }
  std::vector<Detour> detours;
  for (const auto& [node, reach] : reaches) {
    if (reach.gateway_count < gateways_.size() && detours.size() < kMaxReportedCoreNodeCount) {
      detours.push_back({make_gateway_id(reach.process_id), node});
    }
  }
  return detours;
}

std::optional<TrunkId> GatewaySelector::find_sender_trunk(std::uint64_t sender_instance) const {
  const auto entry = trunks_by_sender_.find(sender_instance);
  return entry == trunks_by_sender_.end() ? std::nullopt : std::optional(entry->second);
}

std::optional<TrunkId> GatewaySelector::find_gateway_trunk(const EndpointId& endpoint,
                                                           GatewayId gateway_id) const {
  for (const Gateway& gateway : gateways_) {
    if (make_gateway_id(gateway.process_id) != gateway_id) continue;
    if (const LiveTrunk* trunk = gateway.select_worker(endpoint).trunk) return trunk->first;
  }
  return std::nullopt;
}

std::string_view GatewaySelector::find_zone(GatewayId gateway_id) const {
  for (const Gateway& gateway : gateways_) {
    if (!has_several_zones_ || make_gateway_id(gateway.process_id) != gateway_id) continue;
    for (const LiveTrunk* trunk : gateway.trunks_by_worker) {
      if (trunk != nullptr) return trunk->second.zone;
    }
  }
  return {};
}

GatewaySelector::Candidates GatewaySelector::list_candidates(const EndpointId& endpoint,
                                                             ClusterTime deadline) const {
  Candidates candidates;
  std::pair best_fit(false, Duration::min());
  for (const Gateway& gateway : gateways_) {
    Candidate candidate = gateway.select_worker(endpoint);
    if (candidate.trunk == nullptr) continue;
    const GatewayStatus& status = candidate.trunk->second;
    candidate.is_minority =
        is_minority(status.proxy_zone_count.value_or(UINT16_MAX), get_zone_count());
    candidate.is_unresponsive = unresponsive_ids_.contains(candidate.trunk->first);
    // Among gateways that all joined too late for this message, the earliest is the best.
    const std::pair fit(deadline <= status.max_deadline,
                        std::min(deadline - status.min_deadline, 0us));
    if (fit < best_fit) continue;
    if (std::exchange(best_fit, fit) < fit) candidates.clear();
    candidates.push_back(candidate);
  }
  return candidates;
}

// Among equals, gateways outside the zones of the phone's two routes come first. The loss of a
// zone then takes either a route or the named gateway, and never both
// (journal/0311-zone-partitions.md).
void GatewaySelector::sort_candidates(const EndpointId& endpoint, Candidates& candidates,
                                      bool is_offer) const {
  if (has_several_zones_) {
    const auto [first_zone, second_zone] = placement_.find_route_zones(endpoint);
    for (Candidate& candidate : candidates) {
      const std::string& zone = candidate.trunk->second.zone;
      candidate.is_in_route_zone = zone == first_zone || zone == second_zone;
    }
  }
  std::ranges::sort(candidates, {}, [&](const Candidate& candidate) {
    return std::tuple(
        is_offer ? get_offer_rank(candidate) : std::pair(candidate.is_minority, false),
        candidate.is_in_route_zone, ~candidate.weight);
  });
}

void GatewaySelector::index_gateways() {
  std::map<std::uint64_t, std::vector<const LiveTrunk*>> trunks_by_process;
  std::set<std::string> zones;
  trunks_by_sender_.clear();
  for (const LiveTrunk& trunk : statuses_) {
    trunks_by_sender_.emplace(trunk.second.sender_instance, trunk.first);
    const auto& [process_id, worker_index, worker_count] = trunk.second.worker;
    std::vector<const LiveTrunk*>& trunks = trunks_by_process[process_id];
    trunks.resize(worker_count);
    trunks[worker_index] = &trunk;
    zones.insert(trunk.second.zone);
  }
  has_several_zones_ = zones.size() > 1;
  has_complete_gateway_ = false;
  gateways_.clear();
  for (auto& [process_id, trunks] : trunks_by_process) {
    has_complete_gateway_ |= std::ranges::count(trunks, nullptr) == 0;
    gateways_.push_back({process_id, std::move(trunks)});
  }
}

}  // namespace sigedge::proxy

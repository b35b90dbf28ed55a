#include "cluster/plan/redundancy.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <set>

#include "cluster/plan/layout.h"
#include "protocol/records/partition_map.h"

namespace sigedge::cluster {
namespace {

// Returns what stops working when `failed_nodes` fail together.
std::vector<std::string_view> list_consequences(const Plan& plan,
                                                const std::vector<const Node*>& failed_nodes) {
  const auto count_failed = [&](Role role) {
    return static_cast<std::size_t>(std::ranges::count(failed_nodes, role, &Node::role));
  };
  const auto count_remaining = [&](Role role) {
    return plan.get_addresses(role).size() - count_failed(role);
  };
  // With enough zones, a record has at most one replica in each.
  std::set<std::size_t> store_zones;
  for (const Node* node : failed_nodes) {
    if (node->role == Role::kStore) store_zones.insert(node->zone_index);
  }
  const std::size_t lost_replica_count =
      plan.options.zone_count >= kReplicaCount ? store_zones.size() : count_failed(Role::kStore);

  std::vector<std::string_view> consequences;
  if (count_failed(Role::kProxy) != 0 && count_remaining(Role::kProxy) == 0)
    consequences.emplace_back("every proxy");
  if (count_remaining(Role::kGateway) == 0) consequences.emplace_back("every gateway");
  if (count_failed(Role::kListener) != 0 && count_remaining(Role::kListener) == 0) {
    consequences.emplace_back("every listener");
  }
  if (lost_replica_count > 1) consequences.emplace_back("the stores' quorum");
  if (count_remaining(Role::kControl) <= count_failed(Role::kControl)) {
    consequences.emplace_back("etcd's quorum");
  }
  return consequences;
}

}  // namespace

std::vector<std::string> find_single_points_of_failure(const Plan& plan) {
  std::map<std::string, std::vector<const Node*>> nodes_by_domain;
  for (const Node& node : plan.nodes) {
    if (node.is_spare) continue;
    nodes_by_domain["host " + node.host_name].push_back(&node);
    nodes_by_domain[fmt::format("zone {}", get_host_zone(plan, node.host_name))].push_back(&node);
  }

  std::vector<std::string> sentences;
  std::set<std::vector<std::string_view>> reported_consequences;
  for (const auto& [domain, nodes] : nodes_by_domain) {
    const std::vector<std::string_view> consequences = list_consequences(plan, nodes);
    // Hosts come first, and a zone is named only if it loses more than one of them.
    const bool is_new = reported_consequences.insert(consequences).second;
    if (consequences.empty() || (!is_new && domain.starts_with("zone"))) continue;
    sentences.push_back(
        fmt::format("the failure of {} loses {}", domain, fmt::join(consequences, ", ")));
  }

  std::set<std::string> core_hosts;
  for (const std::string& address : plan.get_core_addresses(plan.get_cell_id())) {
    core_hosts.insert(address.substr(0, address.rfind(':')));
  }
  if (core_hosts.size() == 1) {
    sentences.push_back(fmt::format("{} is the only host of the core pool", *core_hosts.begin()));
  }
  return sentences;
}

std::vector<std::string> find_capacity_shortages(Role role, const std::vector<WorkerLoad>& loads) {
  // The rest is for route repair and handshakes.
  constexpr double kMaxUtilization = 0.85;
  double usage_cores = 0;
  std::set<std::string> zones;
  for (const WorkerLoad& load : loads) {
    if (load.node->role != role) continue;
    if (load.capacity_cores == 0) return {};
    usage_cores += load.usage_cores;
    zones.insert(load.node->get_zone_name());
  }
  std::vector<std::string> sentences;
  for (const std::string& zone : zones) {
    std::vector<double> capacities;
    for (const WorkerLoad& load : loads) {
      if (load.node->role == role && load.node->get_zone_name() != zone)
        capacities.push_back(load.capacity_cores);
    }
    if (capacities.empty()) continue;
    // Placement gives every node an equal share, so the smallest survivor saturates first.
    const double utilization =
        usage_cores / static_cast<double>(capacities.size()) / std::ranges::min(capacities);
    if (utilization <= kMaxUtilization) continue;
    sentences.push_back(fmt::format(
        "after the loss of {}, a {} would need {:.0f}% of its capacity, expected at most {:.0f}%",
        zone, to_string(role), 100 * utilization, 100 * kMaxUtilization));
  }
  return sentences;
}

}  // namespace sigedge::cluster

#include "cluster/plan/layout.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

#include "cluster/plan/port_reservation.h"
#include "protocol/records/partition_map.h"
#include "service/cpu_count.h"

namespace sigedge::cluster {
namespace {

// A node's consecutive ports start with its address and its admin address.
constexpr std::size_t kPeerPortOffset = 2;

struct HostUsage {
  std::size_t same_role_node_count = 0;
  std::size_t port_count = 0;
};

std::size_t count_ports(const PlanOptions& options, Role role) {
  if (role == Role::kGateway) {
    const std::size_t worker_count = options.gateways.worker_count;
    return kPeerPortOffset + (worker_count != 0 ? worker_count : service::kMaxDefaultWorkerCount);
  }
  return kPeerPortOffset + (role == Role::kControl || role == Role::kListener ? 1 : 0);
}

std::map<std::string, HostUsage> count_host_usage(const Plan& plan, const Node& new_node) {
  std::map<std::string, HostUsage> usage_by_host;
  for (const Node& node : plan.nodes) {
    HostUsage& usage = usage_by_host[node.host_name];
    usage.port_count += count_ports(plan.options, node.role) + (node.cell_address ? 1 : 0);
    if (node.role == new_node.role && node.cell_id == new_node.cell_id)
      ++usage.same_role_node_count;
  }
  return usage_by_host;
}

Host make_loopback_host(const Plan& plan, CellId cell_id) {
  Host host{"localhost", *parse_ip_address(plan.options.use_ipv6 ? "::1" : "127.0.0.1")};
  if (plan.options.use_distinct_ips) {
    const std::size_t number = plan.nodes.size() + 1;
    host.ip = IpAddress::from_ipv4({127, static_cast<std::uint8_t>(1 + static_cast<int>(cell_id)),
                                    static_cast<std::uint8_t>(number >> 8),
                                    static_cast<std::uint8_t>(number)});
  }
  return host;
}

Result<Host> select_host(const Plan& plan, const Node& node,
                         std::map<std::string, HostUsage>& usage_by_host) {
  const std::vector<Host>& hosts = plan.options.hosts;
  if (hosts.empty()) return make_loopback_host(plan, node.cell_id);

  std::vector<const Host*> candidates;
  std::vector<const Host*> candidates_in_zone;
  for (const Host& host : hosts) {
    if (absl::c_linear_search(host.node_names, node.name)) return host;
    if (host.cell_id != node.cell_id) continue;
    if (host.roles.empty() ? host.node_names.empty()
                           : absl::c_linear_search(host.roles, node.role)) {
      candidates.push_back(&host);
      if (node.zone_index == get_host_zone(plan, host.name)) candidates_in_zone.push_back(&host);
    }
  }
  if (candidates.empty()) {
    return make_error("cannot assign {}: no host {}accepts role {}", node.name,
                      plan.has_cells()
                          ? fmt::format("with the target cell:{} ", static_cast<int>(node.cell_id))
                          : "",
                      to_string(node.role));
  }
  // This spreads the nodes whose own zone has no candidate.
  std::map<std::size_t, std::size_t> node_counts_by_zone;
  for (const auto& [name, usage] : usage_by_host) {
    node_counts_by_zone[get_host_zone(plan, name)] += usage.same_role_node_count;
  }
  return *std::ranges::min(
      candidates_in_zone.empty() ? candidates : candidates_in_zone, {}, [&](const Host* host) {
        const HostUsage& usage = usage_by_host[host->name];
        return std::tuple(usage.same_role_node_count,
                          node_counts_by_zone[get_host_zone(plan, host->name)], usage.port_count);
      });
}

Result<std::uint16_t> allocate_ports(Plan& plan, const Host& host, const HostUsage& usage,
                                     std::size_t port_count) {
  if (plan.options.base_port == 0) {
    if (!plan.port_reservation) plan.port_reservation = std::make_shared<PortReservation>();
    return plan.port_reservation->reserve_ports(host.ip, port_count);
  }
  const std::size_t first_port = plan.options.base_port + usage.port_count;
  if (first_port + port_count - 1 > UINT16_MAX) {
    return make_error("host {} needs ports above {}, expected a base port lower than {}", host.name,
                      UINT16_MAX, plan.options.base_port);
  }
  return static_cast<std::uint16_t>(first_port);
}

// Returns whether the host has nodes, all of them in its own zone.
bool is_host_in_one_zone(const Plan& plan, const std::string& host_name) {
  const std::size_t zone_index = get_host_zone(plan, host_name);
  return std::ranges::count(plan.nodes, host_name, &Node::host_name) != 0 &&
         std::ranges::all_of(plan.nodes, [&](const Node& node) {
           return node.host_name != host_name || node.zone_index == zone_index;
         });
}

}  // namespace

Result<> validate_hosts(const PlanOptions& options) {
  std::set<std::string> names;
  std::set<IpAddress> ips;
  for (const Host& host : options.hosts) {
    if (static_cast<std::size_t>(host.cell_id) >= std::max<std::size_t>(options.cells.size(), 1)) {
      return make_error("host {} has the target cell:{}, expected a cell of the plan", host.name,
                        static_cast<int>(host.cell_id));
    }
    // Under another name, a new cell's host may have the address of a removed cell's.
    const bool is_removed =
        !options.cells.empty() && options.cells[static_cast<std::size_t>(host.cell_id)].is_removed;
    if (!names.insert(host.name).second ||
        (options.base_port != 0 && !is_removed && !ips.insert(host.ip).second)) {
      return make_error("host {}={} repeats a name or address, expected distinct hosts", host.name,
                        host.format_address());
    }
  }
  return {};
}

std::size_t get_host_zone(const Plan& plan, std::string_view host_name) {
  const std::vector<Host>& hosts = plan.options.hosts;
  const auto host = std::ranges::find(hosts, host_name, &Host::name);
  if (host == hosts.end()) return 0;
  const std::size_t index = std::ranges::count(hosts.begin(), host, host->cell_id, &Host::cell_id);
  return host->zone_index.value_or(index % plan.options.zone_count);
}

Result<> append_node(Plan& plan, Role role, CellId cell_id, bool is_spare,
                     const Host* required_host) {
  Node node{.role = role, .cell_id = cell_id, .is_spare = is_spare};
  node.index = std::ranges::count(plan.nodes, role, &Node::role);
  node.name = make_node_name(role, node.index);
  node.zone_index = plan.get_index_in_cell(node) % plan.options.zone_count;
  std::map<std::string, HostUsage> usage_by_host = count_host_usage(plan, node);

  const Result<Host> host =
      required_host != nullptr ? *required_host : select_host(plan, node, usage_by_host);
  if (!host) return host.error();
  const Result<std::uint16_t> port =
      allocate_ports(plan, *host, usage_by_host[host->name], count_ports(plan.options, role));
  if (!port) return port.error();
  node.host_name = host->name;
  node.dns_name = host->dns_name;
  if (required_host != nullptr && is_host_in_one_zone(plan, host->name))
    node.zone_index = get_host_zone(plan, host->name);
  node.zone_index = host->zone_index.value_or(node.zone_index);
  node.address = {host->ip, *port};
  node.admin_address = {host->ip, static_cast<std::uint16_t>(*port + 1)};
  node.peer_address = {host->ip, static_cast<std::uint16_t>(*port + kPeerPortOffset)};
  plan.nodes.push_back(std::move(node));
  return role == Role::kGateway ? assign_cell_addresses(plan) : Result<>();
}

Result<> append_cell_nodes(Plan& plan, CellId cell_id, const PlanOptions& options) {
  if (options.stores.count < kReplicaCount || options.stores.count > kMaxStoreCount) {
    return make_error("store count is {}, expected {} to {}", options.stores.count, kReplicaCount,
                      kMaxStoreCount);
  }
  if (plan.has_cells()) {
    plan.get_cell(cell_id).initial_store_count = options.stores.count;
    // Each cell's pool is explicit, so that it does not grow with the plan's.
    const std::vector<std::string> pool = plan.get_core_addresses(cell_id);
    plan.get_cell(cell_id).core_addresses = pool;
  }
  for (const auto& [role, counts] :
       {std::pair(Role::kControl, RoleOptions{.count = options.control_count}),
        std::pair(Role::kStore, options.stores), std::pair(Role::kGateway, options.gateways),
        std::pair(Role::kProxy, options.proxies), std::pair(Role::kListener, options.listeners)}) {
    for (std::size_t index = 0; index < counts.count + counts.spare_count; ++index) {
      if (Result<> added = append_node(plan, role, cell_id, index >= counts.count); !added)
        return added;
    }
  }
  return {};
}

void merge_core_pools(Plan& plan) {
  std::vector<std::string>& addresses = plan.options.core_addresses;
  for (const CellOptions& cell : plan.options.cells) {
    for (const std::string& address : cell.core_addresses) {
      if (!absl::c_linear_search(addresses, address)) addresses.push_back(address);
    }
  }
}

Result<> assign_cell_addresses(Plan& plan) {
  for (Node& node : plan.nodes) {
    if (!plan.has_cells() || node.role != Role::kGateway || node.cell_address) continue;
    const Result<std::uint16_t> port = allocate_ports(
        plan, {node.host_name, node.address.ip}, count_host_usage(plan, node)[node.host_name], 1);
    if (!port) return port.error();
    node.cell_address = {node.address.ip, *port};
  }
  return {};
}

}  // namespace sigedge::cluster

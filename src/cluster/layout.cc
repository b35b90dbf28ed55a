#include "cluster/layout.h"

#include <absl/algorithm/container.h>

#include <algorithm>
#include <map>
#include <tuple>

#include "cluster/port_reservation.h"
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

Host make_loopback_host(const Plan& plan) {
  Host host{"localhost", *parse_ip_address(plan.options.use_ipv6 ? "::1" : "127.0.0.1")};
  if (plan.options.use_distinct_ips) {
    const std::size_t number = plan.nodes.size() + 1;
    host.ip = IpAddress::from_ipv4(
        {127, 1, static_cast<std::uint8_t>(number >> 8), static_cast<std::uint8_t>(number)});
  }
  return host;
}

Result<Host> select_host(const Plan& plan, const Node& node,
                         std::map<std::string, HostUsage>& usage_by_host) {
  const std::vector<Host>& hosts = plan.options.hosts;
  if (hosts.empty()) return make_loopback_host(plan);

  std::vector<const Host*> candidates;
  std::vector<const Host*> candidates_in_zone;
  for (std::size_t index = 0; index < hosts.size(); ++index) {
    const Host& host = hosts[index];
    if (absl::c_linear_search(host.node_names, node.name)) return host;
    if (host.roles.empty() ? host.node_names.empty()
                           : absl::c_linear_search(host.roles, node.role)) {
      candidates.push_back(&host);
      if (node.zone_index == host.zone_index.value_or(index % plan.options.zone_count))
        candidates_in_zone.push_back(&host);
    }
  }
  if (candidates.empty()) {
    return make_error("cannot assign {}: no host accepts role {}", node.name, to_string(node.role));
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

std::size_t get_host_zone(const Plan& plan, std::string_view host_name) {
  const std::vector<Host>& hosts = plan.options.hosts;
  const auto host = std::ranges::find(hosts, host_name, &Host::name);
  if (host != hosts.end() && host->zone_index) return *host->zone_index;
  return static_cast<std::size_t>(host - hosts.begin()) % plan.options.zone_count;
}

Result<> append_node(Plan& plan, Role role, bool is_spare, const Host* required_host) {
  Node node{.role = role, .is_spare = is_spare};
  std::map<std::string, HostUsage> usage_by_host;
  for (const Node& other : plan.nodes) {
    HostUsage& usage = usage_by_host[other.host_name];
    usage.port_count += count_ports(plan.options, other.role);
    if (other.role == role) {
      ++usage.same_role_node_count;
      ++node.index;
    }
  }
  node.name = make_node_name(role, node.index);
  node.zone_index = node.index % plan.options.zone_count;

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
  return {};
}

}  // namespace sigedge::cluster

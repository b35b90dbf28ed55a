#include "cluster/plan/plan.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <set>

#include "base/quote.h"
#include "cluster/plan/plan_file.h"
#include "net/address_alias.h"
#include "net/clock.h"
#include "net/socket.h"
#include "service/key_ring_file.h"

namespace sigedge::cluster {
namespace {

constexpr std::size_t kMaxConcurrentLookups = 64;

bool is_dns_name(const std::string& text) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || byte == '.' || byte == '-' || byte == '_';
  };
  return std::ranges::all_of(text, is_allowed) && !text.starts_with('-') &&
         net::check_address_syntax(text + ":1");
}

void resolve_host_nodes(const Host& host, std::vector<Node>& nodes) {
  const auto resolved = net::resolve_addresses(host.dns_name + ":1");
  for (Node& node : nodes) {
    if (node.host_name != host.name) continue;
    node.dns_name = host.dns_name;
    node.address.ip = node.admin_address.ip = node.peer_address.ip =
        resolved ? resolved->front().ip : host.ip;
    if (node.cell_address) node.cell_address->ip = node.address.ip;
  }
}

}  // namespace

Result<Role> parse_role(std::string_view name) {
  const std::optional<Role> role = net::parse_node_role(name);
  if (!role || role == Role::kAdmin) {
    return make_error("role is {}, expected proxy, store, gateway, listener or control",
                      quote_text(name));
  }
  return *role;
}

std::string make_node_name(Role role, std::size_t index) {
  return fmt::format("{}:{}", to_string(role), index);
}

Result<Host> resolve_host(std::string_view text, const std::vector<Host>& known_hosts) {
  using StringPair = std::pair<std::string, std::string>;
  const StringPair host_and_targets = absl::StrSplit(std::string(text), absl::MaxSplits('/', 1));
  const std::vector<std::string> fields = absl::StrSplit(host_and_targets.first, '@');
  const StringPair name_and_address = absl::StrSplit(fields.front(), absl::MaxSplits('=', 1));
  Host host{.name = name_and_address.first};
  if (host.name.empty())
    return make_error("host is {}, expected NAME[=ADDRESS][/ROLES]", quote_text(text));

  const std::string address = name_and_address.second.empty() ? host.name : name_and_address.second;
  const auto known = std::ranges::find(known_hosts, fields.front(), &Host::name);
  if (known != known_hosts.end()) {
    host.ip = known->ip;
    host.dns_name = known->dns_name;
    host.cell_id = known->cell_id;
  } else if (const Result<IpAddress> ip = parse_ip_address(address)) {
    host.ip = *ip;
  } else if (!name_and_address.second.empty()) {
    if (!is_dns_name(address)) {
      return make_error("host {} has address {}, expected an IP address or a DNS name", host.name,
                        quote_text(address));
    }
    host.dns_name = address;
    host.ip = net::make_address_alias(address);
  } else {
    const auto resolved = net::resolve_addresses(address + ":1");
    if (!resolved) return resolved.error();
    host.ip = resolved->front().ip;
  }
  if (host.ip.is_wildcard()) {
    return make_error("host {} has address {}, expected one that other hosts can reach", host.name,
                      address);
  }

  for (const std::string& field : std::span(fields).subspan(1)) {
    const Result<IpAddress> ip = parse_ip_address(field);
    if (!ip || ip->is_wildcard() ||
        std::ranges::count(host.public_ips, ip->is_ipv4(), &IpAddress::is_ipv4) != 0) {
      return make_error(
          "host {} has public address {}, expected at most one IPv4 and one IPv6 address, "
          "without ports",
          host.name, quote_text(field));
    }
    host.public_ips.push_back(*ip);
  }

  const std::vector<std::string> targets =
      absl::StrSplit(host_and_targets.second, '+', absl::SkipEmpty());
  for (const std::string& target : targets) {
    if (constexpr std::string_view kPrefix = "cell:"; target.starts_with(kPrefix)) {
      std::size_t id = 0;
      if (!absl::SimpleAtoi(target.substr(kPrefix.size()), &id) || id >= kMaxCellCount) {
        return make_error("host {} has target {}, expected cell:0 to cell:{}", host.name,
                          quote_text(target), kMaxCellCount - 1);
      }
      host.cell_id = static_cast<CellId>(id);
      continue;
    }
    if (target.find(':') != std::string::npos) {
      host.node_names.push_back(target);
      continue;
    }
    const Result<Role> role = parse_role(target);
    if (!role) return make_error("host {}: {}", host.name, role.error().message);
    host.roles.push_back(*role);
  }
  return host;
}

std::string Host::format_address() const { return dns_name.empty() ? to_string(ip) : dns_name; }

void resolve_dns_names(Plan& plan) {
  std::vector<std::future<void>> lookups;  // Destroying one waits for it.
  for (const Host& host : plan.options.hosts) {
    if (host.dns_name.empty()) continue;
    if (lookups.size() == kMaxConcurrentLookups) lookups.clear();
    lookups.push_back(
        std::async(std::launch::async, resolve_host_nodes, std::cref(host), std::ref(plan.nodes)));
  }
}

std::string Node::format_address(const SocketAddress& own_address) const {
  return dns_name.empty() ? to_string(own_address)
                          : fmt::format("{}:{}", dns_name, own_address.port);
}

bool Node::has_unresolved_name() const {
  return !dns_name.empty() && address.ip == net::make_address_alias(dns_name);
}

// An export resets a host's value, so an increment could repeat one that its supervisor knows.
std::size_t Node::make_next_activation_count() const {
  return std::max<std::size_t>(activation_count + 1,
                               net::read_wall_time().time_since_epoch().count());
}

std::string Node::get_zone_name() const {
  return zone_name.empty() ? fmt::format("zone-{}", zone_index) : zone_name;
}

std::string Node::get_file_stem() const { return fmt::format("{}-{}", to_string(role), index); }

const CellOptions& Plan::get_cell(CellId id) const {
  return options.cells.at(static_cast<std::size_t>(id));
}

CellOptions& Plan::get_cell(CellId id) { return options.cells.at(static_cast<std::size_t>(id)); }

Result<CellId> Plan::find_cell(std::string_view name) const {
  std::vector<std::string_view> names;
  for (const CellOptions& cell : options.cells) {
    if (cell.is_removed) continue;
    if (cell.name == name || fmt::to_string(static_cast<int>(cell.id)) == name) return cell.id;
    names.push_back(cell.name);
  }
  if (names.empty()) return make_error("cell is {}, but the plan has no cells", quote_text(name));
  return make_error("cell is {}, expected one of {}", quote_text(name), fmt::join(names, ", "));
}

std::string Plan::label_text(CellId id, const std::string& text) const {
  return has_cells() ? fmt::format("{}: {}", get_cell(id).name, text) : text;
}

std::vector<CellId> Plan::list_cell_ids() const {
  std::set<CellId> ids;
  for (const Node& node : nodes) {
    if (!is_cell_removed(node.cell_id)) ids.insert(node.cell_id);
  }
  return {ids.begin(), ids.end()};
}

Plan Plan::select_cell(CellId id) const {
  Plan plan = *this;
  std::erase_if(plan.nodes, [id](const Node& node) { return node.cell_id != id; });
  return plan;
}

std::vector<Plan> Plan::list_cell_plans() const {
  std::vector<Plan> plans;
  for (const CellId id : list_cell_ids()) plans.push_back(select_cell(id));
  return plans;
}

std::size_t Plan::get_index_in_cell(const Node& node) const {
  return std::ranges::count_if(nodes, [&](const Node& other) {
    return other.role == node.role && other.cell_id == node.cell_id && other.index < node.index;
  });
}

const std::vector<std::string>& Plan::get_core_addresses(CellId id) const {
  const bool has_own_pool = has_cells() && !get_cell(id).core_addresses.empty();
  return has_own_pool ? get_cell(id).core_addresses : options.core_addresses;
}

Result<const Node*> Plan::find_node(std::string_view name) const {
  const auto node = std::ranges::find(nodes, name, &Node::name);
  if (node == nodes.end()) {
    return make_error("node is {}, expected the ROLE:INDEX of a node in {}", quote_text(name),
                      (directory / kPlanFileName).string());
  }
  return &*node;
}

Result<std::vector<const Node*>> Plan::find_host_nodes(std::string_view host_name) const {
  std::vector<const Node*> host_nodes;
  for (const Node& node : nodes) {
    if (host_name.empty() || node.host_name == host_name) host_nodes.push_back(&node);
  }
  if (host_nodes.empty()) {
    return make_error("host is {}, expected a host that has a node in {}", quote_text(host_name),
                      (directory / kPlanFileName).string());
  }
  return host_nodes;
}

std::vector<SocketAddress> Plan::get_addresses(Role role) const {
  std::vector<SocketAddress> addresses;
  for (const Node& node : nodes) {
    if (node.role == role && !node.is_spare) addresses.push_back(node.address);
  }
  return addresses;
}

std::filesystem::path Plan::get_credential_path(std::string_view file_name) const {
  return directory / "credentials" / file_name;
}

std::filesystem::path Plan::get_config_path(const Node& node) const {
  return directory / "config" / (node.get_file_stem() + ".toml");
}

std::optional<std::filesystem::path> Plan::get_data_directory(const Node& node) const {
  if (node.role != Role::kStore && node.role != Role::kControl) return std::nullopt;
  return directory / "data" / node.get_file_stem();
}

std::filesystem::path Plan::get_state_directory(const Node& node) const {
  return directory / "data" / "state" / node.get_file_stem();
}

std::filesystem::path Plan::get_cell_key_ring_path(CellId cell_id) const {
  return get_credential_path(service::make_key_ring_file_name(cell_id));
}

std::filesystem::path Plan::get_key_ring_path(Role role, CellId cell_id) const {
  // The keys of SIP tokens are common to all cells.
  const std::string path = get_cell_key_ring_path(role == Role::kGateway ? CellId{} : cell_id);
  return admin_public_key ? service::get_role_key_ring_path(path, role) : path;
}

std::string Plan::get_gateway_name() const {
  if (!options.gateway_name.empty()) return options.gateway_name;
  const Node& gateway = *std::ranges::find(nodes, Role::kGateway, &Node::role);
  return gateway.format_address(gateway.address);
}

}  // namespace sigedge::cluster

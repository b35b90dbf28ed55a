#include "cluster/plan/config_files.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "base/quote.h"
#include "cluster/plan/cell_files.h"
#include "cluster/plan/certificates.h"
#include "cluster/plan/core_files.h"
#include "net/file.h"
#include "service/cpu_count.h"

namespace sigedge::cluster {
namespace {

constexpr std::string_view kAgentTarget = "agent";
// An agent needs only one live proxy, from which it learns its routes.
constexpr std::size_t kMaxAgentProxyCount = 12;

struct Override {
  std::string target;
  std::string key;
  std::string value;
};

Result<Override> parse_override(const std::string& text) {
  const std::size_t dot_index = text.find('.');
  const std::size_t equals_index = text.find('=');
  if (equals_index == std::string::npos || dot_index > equals_index) {
    return make_error("override is {}, expected TARGET.KEY=VALUE", quote_text(text));
  }
  return Override{text.substr(0, dot_index),
                  text.substr(dot_index + 1, equals_index - dot_index - 1),
                  text.substr(equals_index + 1)};
}

void apply_overrides(const Plan& plan, std::string_view target, Settings& settings) {
  for (const std::string& text : plan.options.overrides) {
    const Result<Override> entry = parse_override(text);
    if (entry && entry->target == target) settings[entry->key] = entry->value;
  }
}

void apply_overrides(const Plan& plan, const Node& node, Settings& settings) {
  apply_overrides(plan, to_string(node.role), settings);
  apply_overrides(plan, node.name, settings);
}

std::string format_value(std::string_view text) { return quote_text(text); }
std::string format_value(const SocketAddress& address) { return format_value(to_string(address)); }
std::string format_value(Duration duration) { return fmt::to_string(duration / 1.0s); }

template <typename T>
std::string format_value(const std::vector<T>& values) {
  std::string list;
  for (const T& value : values) list += (list.empty() ? "" : ", ") + format_value(value);
  return "[" + list + "]";
}

// A plan for other hosts has relative paths, so that it can be copied. A local cluster has absolute
// ones, so that a single file can.
std::string format_path(const Plan& plan, const std::filesystem::path& config_path,
                        const std::filesystem::path& path) {
  return format_value(
      (plan.options.hosts.empty() ? path : path.lexically_relative(config_path.parent_path()))
          .string());
}

Settings make_tls_settings(const Plan& plan, const std::filesystem::path& config_path,
                           const std::string& credential_name) {
  const auto format_credential = [&](const std::string& file_name) {
    return format_path(plan, config_path, plan.get_credential_path(file_name));
  };
  return {{"tls.certificate", format_credential(credential_name + ".crt")},
          {"tls.key", format_credential(credential_name + ".key")},
          {"tls.authority", format_credential("node-ca.crt")}};
}

void add_worker_settings(const Plan& plan, const Node& node, const RoleOptions& options,
                         Settings& settings) {
  if (options.worker_count != 0) {
    settings["workers"] = fmt::to_string(options.worker_count);
    return;
  }
  const auto neighbor_count = std::ranges::count_if(plan.nodes, [&](const Node& other) {
    return other.host_name == node.host_name && other.name != node.name && !other.is_spare &&
           other.role != Role::kControl;
  });
  if (neighbor_count != 0)
    settings["cpu_share"] = fmt::format("{:.4g}", 1 / static_cast<double>(1 + neighbor_count));
}

// Returns nothing for a proxy that is behind no NAT.
std::vector<SocketAddress> list_public_addresses(const Plan& plan, const Node& proxy) {
  std::vector<SocketAddress> addresses;
  const auto host = std::ranges::find(plan.options.hosts, proxy.host_name, &Host::name);
  if (host == plan.options.hosts.end()) return addresses;
  for (const IpAddress& ip : host->public_ips) addresses.push_back({ip, proxy.address.port});
  return addresses;
}

void add_proxy_settings(const Plan& plan, const Node& node, Settings& settings) {
  const PlanOptions& options = plan.options;
  settings["listen_address"] = format_value(node.format_address(node.address));
  if (const auto addresses = list_public_addresses(plan, node); !addresses.empty()) {
    settings["advertised_addresses"] = format_value(addresses);
  }
  add_worker_settings(plan, node, options.proxies, settings);
  settings["service_name"] = format_value(options.service_name);
  settings["tls.phone_authority"] =
      format_path(plan, plan.get_config_path(node), plan.get_credential_path("phone-ca.crt"));
  settings["flow.standby_keepalive"] = fmt::to_string(options.standby_keepalive);
  if (options.keepalive_interval) {
    settings["flow.keepalive_interval_s"] = format_value(*options.keepalive_interval);
  }
  if (options.flow_lifetime) settings["flow.lifetime_s"] = format_value(*options.flow_lifetime);
}

void add_store_settings(const Plan& plan, const Node& node, Settings& settings) {
  settings["listen_address"] = format_value(node.format_address(node.address));
  add_worker_settings(plan, node, plan.options.stores, settings);
  settings["data_directory"] =
      format_path(plan, plan.get_config_path(node), *plan.get_data_directory(node));
}

void add_gateway_settings(const Plan& plan, const Node& node, Settings& settings) {
  add_worker_settings(plan, node, plan.options.gateways, settings);
  if (plan.options.gateways.worker_count == 0)
    settings["trunk.reserved_ports"] = fmt::to_string(service::kMaxDefaultWorkerCount);
  settings["trunk.listen_address"] = format_value(node.format_address(node.peer_address));
  settings["sip.listen_address"] = format_value(node.format_address(node.address));
  settings["sip.advertised_address"] = format_value(plan.get_gateway_name());
  const std::vector<std::string>& cores = plan.get_core_addresses(node.cell_id);
  settings["core.address"] = cores.size() == 1 ? format_value(cores.front()) : format_value(cores);
  settings["core.transport"] = format_value(get_core_transport_name(plan));
  if (!plan.options.core_uses_tls) return;
  settings["core.tls.authority"] =
      format_path(plan, plan.get_config_path(node), plan.get_credential_path("core-ca.crt"));
  settings["core.tls.name"] = format_value(get_core_certificate_name(plan));
}

void add_listener_settings(const Plan& plan, const Node& node, Settings& settings) {
  add_worker_settings(plan, node, plan.options.listeners, settings);
  settings["listen_address"] = format_value(node.format_address(node.address));
  settings["websocket.listen_address"] = format_value(node.format_address(node.peer_address));
  if (const auto addresses = list_public_addresses(plan, node); !addresses.empty()) {
    settings["advertised_address"] = format_value(addresses.front());
    settings["websocket.advertised_address"] =
        format_value(SocketAddress{addresses.front().ip, node.peer_address.port});
  }
  settings["tls.phone_authority"] =
      format_path(plan, plan.get_config_path(node), plan.get_credential_path("phone-ca.crt"));
}

Result<> write_toml_file(const std::filesystem::path& path, const Settings& settings) {
  return net::write_file_atomically(path, format_toml(settings), 0644, net::IfExists::kFail);
}

}  // namespace

std::string make_peer_url(const Node& member) {
  return "https://" + member.format_address(member.peer_address);
}

Result<> validate_overrides(const Plan& plan) {
  for (const std::string& text : plan.options.overrides) {
    const Result<Override> entry = parse_override(text);
    if (!entry) return entry.error();
    if (entry->target != kAgentTarget && !parse_role(entry->target) &&
        !plan.find_node(entry->target)) {
      return make_error("override target is {}, expected a role, a planned node or agent",
                        quote_text(entry->target));
    }
  }
  return {};
}

std::string format_toml(const Settings& settings) {
  std::map<std::string, std::string> lines_by_heading;
  for (const auto& [key, value] : settings) {
    const std::size_t name_index = key.rfind('.') + 1;  // 0 for a top-level key.
    const std::string heading =
        name_index == 0 ? "" : fmt::format("\n[{}]\n", key.substr(0, name_index - 1));
    lines_by_heading[heading] += fmt::format("{} = {}\n", key.substr(name_index), value);
  }
  std::string text;
  for (const auto& [heading, lines] : lines_by_heading) text += heading + lines;
  return text;
}

Settings make_cluster_settings(const Plan& plan, const Node& node) {
  if (!plan.admin_public_key) return {};
  Settings settings = {{"admin_public_key", format_value(encode_hex(*plan.admin_public_key))},
                       {"state_directory", format_path(plan, plan.get_config_path(node),
                                                       plan.get_state_directory(node))}};
  if (node.role != Role::kStore) return settings;
  settings["cluster_id"] =
      format_value(node.cell_id == CellId{}
                       ? plan.cluster_id
                       : fmt::format("{}-{}", plan.cluster_id, static_cast<int>(node.cell_id)));
  return settings;
}

Settings make_cell_settings(const Plan& plan, const Node& node) {
  if (!plan.has_cells()) return {};
  Settings settings = {{"cell.name", format_value(plan.get_cell(node.cell_id).name)},
                       {"cell.map_file", format_path(plan, plan.get_config_path(node),
                                                     plan.directory / kCellMapFileName)}};
  // The address in the cell map is as of the last export.
  if (node.cell_address && !node.dns_name.empty())
    settings["cell_link.listen_address"] = format_value(node.format_address(*node.cell_address));
  return settings;
}

Settings make_node_settings(const Plan& plan, const Node& node) {
  const std::filesystem::path path = plan.get_config_path(node);
  Settings settings = make_tls_settings(plan, path, node.get_file_stem());
  settings["name"] = format_value(node.name);
  settings["zone"] = format_value(node.get_zone_name());
  settings["admin_address"] = format_value(node.format_address(node.admin_address));
  std::vector<std::string> endpoints;
  for (const Node& member : plan.nodes) {
    if (member.role == Role::kControl && member.cell_id == node.cell_id && !member.is_spare)
      endpoints.push_back(member.format_address(member.address));
  }
  settings["control.endpoints"] = format_value(endpoints);
  settings.merge(make_cluster_settings(plan, node));
  if (node.role != Role::kStore) {
    settings["key_ring"] = format_path(plan, path, plan.get_key_ring_path(node.role, node.cell_id));
  }
  settings.merge(make_cell_settings(plan, node));
  if (node.role == Role::kProxy) add_proxy_settings(plan, node, settings);
  if (node.role == Role::kStore) add_store_settings(plan, node, settings);
  if (node.role == Role::kGateway) add_gateway_settings(plan, node, settings);
  if (node.role == Role::kListener) add_listener_settings(plan, node, settings);
  apply_overrides(plan, node, settings);
  return settings;
}

Result<> write_node_config(const Plan& plan, const Node& node) {
  return net::write_file_atomically(plan.get_config_path(node),
                                    format_toml(make_node_settings(plan, node)), 0644,
                                    net::IfExists::kReplace);
}

std::string format_public_address(const Plan& plan, const Node& proxy) {
  const std::vector<SocketAddress> public_addresses = list_public_addresses(plan, proxy);
  return public_addresses.empty() ? proxy.format_address(proxy.address)
                                  : to_string(public_addresses.front());
}

Settings make_agent_settings(const Plan& plan, const std::filesystem::path& path) {
  // Every region's first proxy precedes any region's second.
  std::map<std::string, std::size_t> counts_by_region;
  std::multimap<std::size_t, std::string> addresses_by_rank;
  for (const Node& node : plan.nodes) {
    if (node.role != Role::kProxy || node.is_spare) continue;
    const std::string region = plan.has_cells() ? plan.get_cell(node.cell_id).region : "";
    addresses_by_rank.emplace(counts_by_region[region]++, format_public_address(plan, node));
  }
  std::vector<std::string> proxies;
  for (const auto& [rank, address] : addresses_by_rank) {
    if (proxies.size() < kMaxAgentProxyCount) proxies.push_back(address);
  }
  if (std::ranges::count(plan.nodes, Role::kProxy, &Node::role) == 0)
    proxies.push_back(fmt::format("{}:{}", plan.options.service_name, kDefaultBasePort));
  Settings settings = make_tls_settings(plan, path, "phone");
  settings["proxies"] = format_value(proxies);
  settings["service_name"] = format_value(plan.options.service_name);
  apply_overrides(plan, kAgentTarget, settings);
  return settings;
}

Result<> write_agent_config(const Plan& plan, const std::filesystem::path& path) {
  return write_toml_file(path, make_agent_settings(plan, path));
}

std::vector<std::string> make_etcd_arguments(const Plan& plan, const Node& node,
                                             const std::string& credential_path) {
  std::vector<std::string> members;
  for (const Node& member : plan.nodes) {
    if (member.role == Role::kControl && member.cell_id == node.cell_id && !member.is_spare) {
      members.push_back(member.get_file_stem() + "=" + make_peer_url(member));
    }
  }
  Settings flags = {
      {"name", node.get_file_stem()},
      {"data-dir", *plan.get_data_directory(node)},
      {"listen-client-urls", "https://" + to_string(node.address)},
      {"advertise-client-urls", "https://" + node.format_address(node.address)},
      {"listen-peer-urls", "https://" + to_string(node.peer_address)},
      {"initial-advertise-peer-urls", make_peer_url(node)},
      {"initial-cluster", fmt::to_string(fmt::join(members, ","))},
      {"listen-metrics-urls", "http://" + to_string(node.admin_address)},
      {"peer-cert-allowed-cn", make_node_profile(node.role, node.name, {}).common_name},
      {"auto-compaction-retention", "1h"},
      {"pre-vote", "true"},
      {"logger", "zap"}};
  for (const std::string prefix : {"", "peer-"}) {
    flags[prefix + "cert-file"] = plan.get_credential_path(node.get_file_stem() + ".crt");
    flags[prefix + "key-file"] = plan.get_credential_path(node.get_file_stem() + ".key");
    if (!credential_path.empty()) {
      flags[prefix + "cert-file"] = flags[prefix + "key-file"] = credential_path;
    }
    flags[prefix + "trusted-ca-file"] = get_etcd_authority_path(plan, node.cell_id);
    flags[prefix + "client-cert-auth"] = "true";
  }
  if (const auto path = plan.get_credential_path(kNodeRevocationListFileName);
      std::filesystem::exists(path)) {
    flags["client-crl-file"] = flags["peer-crl-file"] = path;
  }
  if (node.is_joining) flags["initial-cluster-state"] = "existing";
  if (members.size() == 1) {
    // A single member loses no election, but waits for up to one timeout before its first.
    flags["heartbeat-interval"] = "40";
    flags["election-timeout"] = "200";
  }
  apply_overrides(plan, node, flags);

  std::vector<std::string> arguments;
  for (const auto& [name, value] : flags) arguments.push_back(fmt::format("--{}={}", name, value));
  return arguments;
}

}  // namespace sigedge::cluster

#include "cluster/plan/plan_file.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <nlohmann/json.hpp>

#include "net/file.h"
#include "service/node_config.h"

namespace sigedge::cluster {

// Represents T as a JSON string.
template <typename T, Result<T> (*ParseText)(std::string_view)>
struct TextSerializer {
  static void to_json(nlohmann::json& output, const T& value) { output = to_string(value); }
  static void from_json(const nlohmann::json& input, T& value) {
    const Result<T> parsed = ParseText(input.get<std::string>());
    if (!parsed) throw std::invalid_argument(parsed.error().message);
    value = *parsed;
  }
};

}  // namespace sigedge::cluster

template <>
struct nlohmann::adl_serializer<sigedge::IpAddress>
    : sigedge::cluster::TextSerializer<sigedge::IpAddress, sigedge::parse_ip_address> {};
template <>
struct nlohmann::adl_serializer<sigedge::SocketAddress>
    : sigedge::cluster::TextSerializer<sigedge::SocketAddress, sigedge::parse_socket_address> {};
template <>
struct nlohmann::adl_serializer<sigedge::cluster::Role>
    : sigedge::cluster::TextSerializer<sigedge::cluster::Role, sigedge::cluster::parse_role> {};

template <>
struct nlohmann::adl_serializer<sigedge::Duration> {
  static void to_json(json& output, sigedge::Duration value) {
    output = {{"microseconds", value.count()}};
  }
  static void from_json(const json& input, sigedge::Duration& value) {
    value = sigedge::Duration(input.at("microseconds").get<std::int64_t>());
  }
};

template <typename T>
struct nlohmann::adl_serializer<std::optional<T>> {
  static void to_json(json& output, const std::optional<T>& value) {
    if (value) output = *value;
  }
  static void from_json(const json& input, std::optional<T>& value) {
    if (!input.is_null()) value = input.get<T>();
  }
};

namespace sigedge {

NLOHMANN_JSON_SERIALIZE_ENUM(Transport, {{Transport::kUdp, "udp"}, {Transport::kTcp, "tcp"}})

}  // namespace sigedge

namespace sigedge::cluster {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Host, name, ip, roles, node_names, public_ips, zone_index,
                                   dns_name, cell_id)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(CellOptions, id, name, region, weight, partner, core_addresses,
                                   initial_store_count, is_joining, is_removed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(RoleOptions, count, spare_count, worker_count)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(PlanOptions, cells, proxies, stores, gateways, listeners,
                                   control_count, zone_count, hosts, use_ipv6, use_distinct_ips,
                                   base_port, service_name, core_transport, core_uses_tls,
                                   gateway_name, standby_keepalive, keepalive_interval,
                                   flow_lifetime, overrides)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Node, name, role, index, cell_id, zone_index, host_name,
                                   is_spare, is_excluded, is_joining, has_entered_map,
                                   activation_count, address, admin_address, peer_address,
                                   cell_address)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Plan, options, nodes, cluster_id)

namespace {

template <typename T>
Result<T> read_json_file(const std::string& path, auto decode_document) {
  const Result<std::string> text = net::read_text_file(path);
  if (!text) return text.error();
  try {
    return decode_document(nlohmann::json::parse(*text));
  } catch (const std::exception& exception) {
    return make_error("cannot load {}: {}", path, exception.what());
  }
}

Result<> write_json_file(const std::filesystem::path& path, const nlohmann::json& document) {
  const std::string text = document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace);
  return net::write_file_atomically(path, text + "\n", 0644, net::IfExists::kReplace);
}

// Adds the members that a plan of an earlier release lacks.
void add_default_members(nlohmann::json& document) {
  document.emplace("cluster_id", "");
  document.at("options").emplace("gateway_name", "");
  document["options"].emplace("cells", nlohmann::json::array());
  document["options"].emplace("core_uses_tls", false);
  document["options"].emplace("listeners", PlanOptions().listeners);
  for (nlohmann::json& host : document["options"].at("hosts")) {
    host.emplace("public_ips", nlohmann::json::array());
    host.emplace("zone_index", nullptr);
    host.emplace("dns_name", "");
    host.emplace("cell_id", 0);
  }
  const std::size_t zone_count = document["options"].at("zone_count");
  if (zone_count == 0) throw std::invalid_argument("zone_count is 0, expected at least 1");
  for (nlohmann::json& node : document.at("nodes")) {
    node.emplace("cell_id", 0);
    node.emplace("cell_address", nullptr);
    node.emplace("is_excluded", false);
    node.emplace("is_joining", false);
    node.emplace("has_entered_map", false);
    if (node["zone_index"].is_null())
      node["zone_index"] = node.at("index").get<std::size_t>() % zone_count;
  }
}

void check_cell_ids(const Plan& plan) {
  const std::vector<CellOptions>& cells = plan.options.cells;
  const auto check_id = [&](CellId id) {
    if (static_cast<std::size_t>(id) >= std::max<std::size_t>(cells.size(), 1))
      throw std::invalid_argument(fmt::format("no cell has the ID {}", static_cast<int>(id)));
  };
  for (const Node& node : plan.nodes) check_id(node.cell_id);
  for (const CellOptions& cell : cells) {
    check_id(cell.partner.value_or(cell.id));
    if (static_cast<std::ptrdiff_t>(cell.id) != &cell - cells.data())
      throw std::invalid_argument("the cells are not in the order of their IDs");
  }
  if (plan.list_cell_ids().empty()) throw std::invalid_argument("no cell has a node");
}

}  // namespace

std::filesystem::path get_initialized_path(const Plan& plan, CellId cell_id) {
  return plan.directory / (cell_id == CellId{} ? std::string(kInitializedFileName)
                                               : fmt::format("{}-cell-{}", kInitializedFileName,
                                                             static_cast<int>(cell_id)));
}

Result<> save_plan(const Plan& plan) {
  nlohmann::json document = plan;
  document["options"]["core_address"] = absl::StrJoin(plan.options.core_addresses, ",");
  if (plan.admin_public_key) document["admin_public_key"] = encode_hex(*plan.admin_public_key);
  return write_json_file(plan.directory / kPlanFileName, document);
}

Result<Plan> load_plan(const std::filesystem::path& directory) {
  return read_json_file<Plan>(directory / kPlanFileName, [&](nlohmann::json document) {
    add_default_members(document);
    auto plan = document.get<Plan>();
    check_cell_ids(plan);
    plan.options.core_addresses =
        absl::StrSplit(document["options"].at("core_address").get<std::string>(), ',');
    if (document.contains("admin_public_key")) {
      const auto key = service::parse_public_key(document["admin_public_key"].get<std::string>());
      if (!key) throw std::invalid_argument(key.error().message);
      plan.admin_public_key = *key;
    }
    plan.directory = std::filesystem::absolute(directory).lexically_normal();
    resolve_dns_names(plan);
    return plan;
  });
}

Result<std::vector<ProcessEntry>> load_process_list(const Plan& plan) {
  using ProcessList = std::vector<ProcessEntry>;
  const auto decode_list = [&](const nlohmann::json& document) -> Result<ProcessList> {
    ProcessList processes;
    for (const nlohmann::json& entry : document.at("processes")) {
      const Result<const Node*> node = plan.find_node(entry.at("name").get<std::string>());
      if (!node) return node.error();
      processes.push_back({*node, entry.at("pid").get<pid_t>(),
                           entry.at("command").get<std::vector<std::string>>()});
    }
    return processes;
  };
  return read_json_file<ProcessList>(plan.directory / kProcessListFileName, decode_list);
}

Result<> save_process_list(const Plan& plan, std::span<const ProcessEntry> processes) {
  nlohmann::json entries = nlohmann::json::array();
  for (const auto& [node, pid, command] : processes) {
    entries.push_back({{"name", node->name},
                       {"role", node->role},
                       {"pid", pid},
                       {"address", node->address},
                       {"admin_address", node->admin_address},
                       {"command", command},
                       {"data_directory", plan.get_data_directory(*node)}});
    if (node->role == Role::kListener) entries.back()["websocket_address"] = node->peer_address;
    if (node->cell_address) entries.back()["cell_address"] = node->cell_address;
    if (!plan.has_cells()) continue;
    const CellOptions& cell = plan.get_cell(node->cell_id);
    entries.back().update({{"cell", cell.name}, {"cell_id", cell.id}, {"region", cell.region}});
  }
  return write_json_file(plan.directory / kProcessListFileName, {{"processes", entries}});
}

}  // namespace sigedge::cluster

#include "cli/diagnosis_command.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/identity_aliases.h"
#include "cli/table.h"
#include "cluster/operations/cell_tasks.h"
#include "cluster/operations/running_nodes.h"
#include "control/diagnostics/phone_reports.h"
#include "net/message_channel.h"
#include "protocol/listener_endpoint.h"

namespace sigedge::cli {
namespace {

constexpr Duration kQueryTimeout = 3s;

template <typename Report>
struct NodeReport {
  std::string node_name;
  CellId cell_id{};
  Report report;
};

struct Diagnosis {
  std::vector<NodeReport<control::FlowReport>> flows;
  std::vector<NodeReport<control::EventReport>> events;
  std::set<EndpointId> endpoints;
  std::set<std::string> silent_node_names;
  std::vector<std::string> warnings;

  void add_report(const cluster::Node& node, const control::PhoneReport& report) {
    for (const control::FlowReport& flow : report.flows) {
      flows.push_back({node.name, node.cell_id, flow});
      endpoints.insert(flow.endpoint);
    }
    for (const control::EventReport& event : report.events) {
      events.push_back({node.name, node.cell_id, event});
      if (event.endpoint) endpoints.insert(*event.endpoint);
    }
  }
};

// Asks all active nodes of `roles` at once.
void query_nodes(const cluster::Plan& plan, const cluster::AdminConnection& admin,
                 const std::set<cluster::Role>& roles, const control::PhoneQuery& query,
                 Diagnosis& diagnosis) {
  net::EventLoop loop;
  std::map<std::string, net::MessageChannel> channels;  // Of the nodes that may still answer.
  std::set<std::string> silent_names;
  for (const cluster::Node& node : plan.nodes) {
    if (!roles.contains(node.role) || diagnosis.silent_node_names.contains(node.name) ||
        node.is_spare)
      continue;
    const auto handle_reply = [&, name = node.name](ByteView reply) {
      if (const std::optional<control::PhoneReport> report = control::decode_phone_report(reply)) {
        diagnosis.add_report(node, *report);
        silent_names.erase(name);
      }
      channels.erase(name);
    };
    silent_names.insert(node.name);
    channels.try_emplace(
        node.name, loop, node.admin_address,
        net::ChannelOptions{.tls_context = admin.tls_context,
                            .peer_roles = {node.role},
                            .peer_name = node.name,
                            .alpn = control::kDiagnosticsAlpn},
        net::ChannelCallbacks{
            .on_open =
                [&, name = node.name](const net::CertificateInfo&) {
                  channels.at(name).send_message(control::encode_phone_query(query));
                },
            .on_message = handle_reply,
            .on_close = [&, name = node.name](const Error&) { channels.erase(name); }});
  }
  loop.run_until([&] { return channels.empty(); }, kQueryTimeout);
  diagnosis.silent_node_names.merge(silent_names);
}

std::string format_age(Duration age) { return fmt::format("{:.1f}s", age / 1.0s); }

std::string format_transport(const control::FlowReport& flow) {
  if (is_listener_endpoint(flow.endpoint)) return flow.uses_websocket ? "wss" : "tls";
  return flow.transport == Transport::kTcp ? "tcp" : "udp";
}

std::string format_optional_time(ClusterTime time) {
  return time == ClusterTime() ? "-" : format_time(time);
}

// Returns the node's name, and its cell's if there are cells.
std::string format_node(const cluster::Plan& plan, const auto& entry) {
  return plan.has_cells() ? plan.get_cell(entry.cell_id).name + "/" + entry.node_name
                          : entry.node_name;
}

void print_resident_flows(const cluster::Plan& plan, const Diagnosis& diagnosis) {
  Table table = {
      {"DEVICE", "PROXY", "ADDRESS", "TRANSPORT", "IDLE", "CREATED", "CERTIFICATE_EXPIRES"}};
  for (const auto& entry : diagnosis.flows) {
    const control::FlowReport& flow = entry.report;
    table.push_back({to_string(flow.endpoint), format_node(plan, entry),
                     flow.address.empty() ? "-" : absl::CEscape(flow.address),
                     format_transport(flow), format_age(flow.idle_time),
                     format_time(flow.created_at),
                     format_optional_time(flow.certificate_expires_at)});
  }
  if (diagnosis.flows.empty()) return fmt::print("No proxy has a flow of it.\n");
  print_table(table);
}

void print_phone_events(const cluster::Plan& plan, const Diagnosis& diagnosis) {
  if (diagnosis.events.empty()) return;
  Table table = {{"AGE", "NODE", "DEVICE", "COUNT", "EVENT"}};
  for (const auto& entry : diagnosis.events) {
    const control::EventReport& event = entry.report;
    table.push_back({format_age(event.age), format_node(plan, entry),
                     event.endpoint ? to_string(*event.endpoint) : "-", std::to_string(event.count),
                     absl::CEscape(event.text)});
  }
  fmt::print("\n");
  print_table(table);
}

nlohmann::json describe_diagnosis(const cluster::Plan& plan, const Diagnosis& diagnosis) {
  nlohmann::json document = {{"flows", nlohmann::json::array()},
                             {"events", nlohmann::json::array()},
                             {"silent_nodes", diagnosis.silent_node_names},
                             {"warnings", diagnosis.warnings}};
  const auto add_entry = [&](const char* key, const auto& entry, nlohmann::json object) {
    object["node"] = entry.node_name;
    if (plan.has_cells()) object["cell"] = plan.get_cell(entry.cell_id).name;
    document[key].push_back(std::move(object));
  };
  for (const auto& entry : diagnosis.flows) {
    const control::FlowReport& flow = entry.report;
    nlohmann::json object = {{"device", to_string(flow.endpoint)},
                             {"transport", format_transport(flow)},
                             {"idle_s", flow.idle_time / 1.0s},
                             {"created", format_time(flow.created_at)}};
    if (!flow.address.empty()) object["address"] = flow.address;
    if (flow.certificate_expires_at != ClusterTime())
      object["certificate_expires"] = format_time(flow.certificate_expires_at);
    add_entry("flows", entry, std::move(object));
  }
  for (const auto& entry : diagnosis.events) {
    const control::EventReport& event = entry.report;
    nlohmann::json object = {
        {"age_s", event.age / 1.0s}, {"count", event.count}, {"event", event.text}};
    if (event.endpoint) object["device"] = to_string(*event.endpoint);
    add_entry("events", entry, std::move(object));
  }
  return document;
}

// What the command holds for one cell between its steps.
struct CellQuery {
  cluster::Plan plan;
  cluster::AdminConnection admin;
  std::future<std::string> revocation_state;
  Diagnosis diagnosis;
};

Result<CellQuery> start_cell_query(cluster::Plan plan, const std::set<std::string>& aliases) {
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();
  if (const Result<> answered = cluster::check_cell_answers(plan, *admin); !answered) {
    CellQuery query{std::move(plan), *std::move(admin),
                    std::async(std::launch::deferred, [answered] {
                      return "may be revoked: " + answered.error().message;
                    })};
    for (const cluster::Node& node : query.plan.nodes) {
      if (!node.is_spare && node.role != cluster::Role::kControl &&
          node.role != cluster::Role::kStore)
        query.diagnosis.silent_node_names.insert(node.name);
    }
    return query;
  }
  auto state = std::async(std::launch::async,
                          [plan, &aliases] { return describe_revocation(plan, aliases); });
  CellQuery query{std::move(plan), *std::move(admin), std::move(state)};
  if (const Result<> added = cluster::add_running_nodes(query.plan, query.admin); !added) {
    query.diagnosis.warnings.push_back(query.plan.label_text(
        query.plan.get_cell_id(), "only the plan's nodes were asked: " + added.error().message));
  }
  return query;
}

// A gateway knows only the endpoint of a downlink message, whose flow can be in another cell.
void query_cells(const cluster::Plan& plan, const std::string& alias,
                 std::map<CellId, Result<CellQuery>>& queries) {
  std::set<EndpointId> endpoints;
  for (const std::set<cluster::Role>& roles :
       {std::set{cluster::Role::kProxy, cluster::Role::kListener},
        std::set{cluster::Role::kGateway}}) {
    const control::PhoneQuery phone_query{alias, {endpoints.begin(), endpoints.end()}};
    auto found = cluster::run_in_cells(plan, [&](const cluster::Plan& cell_plan) {
      CellQuery& query = *queries.at(cell_plan.get_cell_id());
      query_nodes(query.plan, query.admin, roles, phone_query, query.diagnosis);
      return std::exchange(query.diagnosis.endpoints, {});
    });
    for (auto& [cell_id, cell_endpoints] : found) endpoints.merge(cell_endpoints);
  }
}

}  // namespace

Result<> diagnose_phone(const cluster::Plan& plan, const std::string& identity, bool use_json) {
  const Result<std::set<std::string>> aliases = list_identity_aliases(plan, identity);
  if (!aliases) return aliases.error();
  auto queries = cluster::run_in_cells(plan, [&](cluster::Plan cell_plan) {
    return start_cell_query(std::move(cell_plan), *aliases);
  });
  if (Result<> opened = cluster::join_cell_errors(plan, queries); !opened) return opened;
  for (const std::string& alias : *aliases) query_cells(plan, alias, queries);

  Diagnosis diagnosis;
  std::map<CellId, std::string> states;
  for (auto& [cell_id, query] : queries) {
    states[cell_id] = query->revocation_state.get();
    std::ranges::move(query->diagnosis.flows, std::back_inserter(diagnosis.flows));
    std::ranges::move(query->diagnosis.events, std::back_inserter(diagnosis.events));
    std::ranges::move(query->diagnosis.warnings, std::back_inserter(diagnosis.warnings));
    diagnosis.silent_node_names.merge(query->diagnosis.silent_node_names);
  }
  std::ranges::sort(diagnosis.flows, {}, [](const auto& flow) {
    return std::pair(flow.report.endpoint, flow.report.idle_time);
  });
  std::ranges::sort(diagnosis.events, {}, [](const auto& event) { return event.report.age; });
  const std::string state = join_revocation_states(plan, states);
  if (use_json) {
    nlohmann::json document = describe_diagnosis(plan, diagnosis);
    document.update({{"identity", identity}, {"revocation", state}});
    print_json(document);
  } else {
    for (const std::string& text : diagnosis.warnings) fmt::print(stderr, "Warning: {}\n", text);
    fmt::print("{} {}.\n\n", identity, state);
    print_resident_flows(plan, diagnosis);
    print_phone_events(plan, diagnosis);
  }
  if (diagnosis.silent_node_names.empty()) return {};
  return make_error("no answer from {}", fmt::join(diagnosis.silent_node_names, ", "));
}

}  // namespace sigedge::cli

#include "cli/diagnosis_command.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "cli/identity_aliases.h"
#include "cli/table.h"
#include "cluster/admin_connection.h"
#include "control/phone_reports.h"
#include "net/message_channel.h"
#include "protocol/listener_endpoint.h"

namespace sigedge::cli {
namespace {

constexpr Duration kQueryTimeout = 3s;

template <typename Report>
struct NodeReport {
  std::string node_name;
  Report report;
};

struct Diagnosis {
  std::vector<NodeReport<control::FlowReport>> flows;
  std::vector<NodeReport<control::EventReport>> events;
  std::set<EndpointId> endpoints;
  std::set<std::string> silent_node_names;

  void add_report(const std::string& node_name, const control::PhoneReport& report) {
    for (const control::FlowReport& flow : report.flows) {
      flows.push_back({node_name, flow});
      endpoints.insert(flow.endpoint);
    }
    for (const control::EventReport& event : report.events) {
      events.push_back({node_name, event});
      if (event.endpoint) endpoints.insert(*event.endpoint);
    }
  }
};

// Asks all active nodes of `role` at once.
void query_nodes(const cluster::Plan& plan, const cluster::AdminConnection& admin,
                 cluster::Role role, const control::PhoneQuery& query, Diagnosis& diagnosis) {
  net::EventLoop loop;
  std::map<std::string, net::MessageChannel> channels;  // Of the nodes that may still answer.
  std::set<std::string> silent_names;
  for (const cluster::Node& node : plan.nodes) {
    if (node.role != role || node.is_spare) continue;
    const auto handle_reply = [&, name = node.name](ByteView reply) {
      if (const std::optional<control::PhoneReport> report = control::decode_phone_report(reply)) {
        diagnosis.add_report(name, *report);
        silent_names.erase(name);
      }
      channels.erase(name);
    };
    silent_names.insert(node.name);
    channels.try_emplace(
        node.name, loop, node.admin_address,
        net::ChannelOptions{.tls_context = admin.tls_context,
                            .peer_roles = {role},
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

void print_resident_flows(Diagnosis& diagnosis) {
  std::ranges::sort(diagnosis.flows, {}, [](const auto& flow) {
    return std::pair(flow.report.endpoint, flow.report.idle_time);
  });
  Table table = {
      {"DEVICE", "PROXY", "ADDRESS", "TRANSPORT", "IDLE", "CREATED", "CERTIFICATE_EXPIRES"}};
  for (const auto& [node_name, flow] : diagnosis.flows) {
    table.push_back(
        {to_string(flow.endpoint), node_name,
         flow.address.empty() ? "-" : absl::CEscape(flow.address), format_transport(flow),
         format_age(flow.idle_time), format_time(flow.created_at),
         flow.certificate_expires_at == ClusterTime() ? "-"
                                                      : format_time(flow.certificate_expires_at)});
  }
  if (diagnosis.flows.empty()) return fmt::print("No proxy has a flow of it.\n");
  print_table(table);
}

void print_phone_events(Diagnosis& diagnosis) {
  if (diagnosis.events.empty()) return;
  std::ranges::sort(diagnosis.events, {}, [](const auto& event) { return event.report.age; });
  Table table = {{"AGE", "NODE", "DEVICE", "COUNT", "EVENT"}};
  for (const auto& [node_name, event] : diagnosis.events) {
    table.push_back({format_age(event.age), node_name,
                     event.endpoint ? to_string(*event.endpoint) : "-", std::to_string(event.count),
                     absl::CEscape(event.text)});
  }
  fmt::print("\n");
  print_table(table);
}

}  // namespace

Result<> diagnose_phone(const cluster::Plan& plan, const std::string& identity) {
  const Result<std::set<std::string>> aliases = list_identity_aliases(plan, identity);
  if (!aliases) return aliases.error();
  Result<cluster::AdminConnection> admin = cluster::open_admin_connection(plan);
  if (!admin) return admin.error();

  Diagnosis diagnosis;
  for (const std::string& alias : *aliases) {
    // A gateway knows only the endpoint of a downlink message.
    diagnosis.endpoints.clear();
    query_nodes(plan, *admin, cluster::Role::kProxy, {alias}, diagnosis);
    query_nodes(plan, *admin, cluster::Role::kListener, {alias}, diagnosis);
    query_nodes(plan, *admin, cluster::Role::kGateway,
                {alias, {diagnosis.endpoints.begin(), diagnosis.endpoints.end()}}, diagnosis);
  }
  fmt::print("{} {}.\n\n", identity, describe_revocation(*admin, *aliases));
  print_resident_flows(diagnosis);
  print_phone_events(diagnosis);
  if (diagnosis.silent_node_names.empty()) return {};
  return make_error("no answer from {}", fmt::join(diagnosis.silent_node_names, ", "));
}

}  // namespace sigedge::cli

#include "cluster/operations/running_nodes.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <list>

#include "base/overloaded.h"
#include "cluster/operations/cell_tasks.h"
#include "control/revocations/record_exchange.h"

namespace sigedge::cluster {

bool is_planned_name(std::string_view name) {
  const std::size_t index = name.find(':');
  return index != std::string_view::npos && parse_role(name.substr(0, index)) &&
         std::ranges::all_of(name.substr(index + 1), absl::ascii_isdigit);
}

Node make_running_node(const control::NodeRecord& record, CellId cell_id) {
  Node node{.name = record.get_name(),
            .role = record.get_role(),
            .cell_id = cell_id,
            .admin_address = record.admin_address,
            .zone_name = "-"};
  const auto set_address = [&](const std::vector<SocketAddress>& addresses) {
    if (!addresses.empty()) node.address = addresses.front();
  };
  std::visit(Overloaded{[&](const ProxyMember& proxy) {
                          set_address(proxy.addresses);
                          node.zone_name = proxy.zone;
                        },
                        [&](const GatewayMember& gateway) { set_address(gateway.trunk_addresses); },
                        [&](const auto& member) {
                          node.address = member.address;
                          node.zone_name = member.zone;
                        }},
             record.member);
  if (node.admin_address.ip.is_wildcard()) node.admin_address.ip = node.address.ip;
  node.host_name = to_string(node.admin_address.ip);
  return node;
}

Result<> check_cell_answers(const Plan& plan, const AdminConnection& admin) {
  constexpr Duration kTimeout = 3s;
  if (plan.options.cells.size() < 2) return {};
  net::EventLoop loop;
  bool has_answer = false;
  std::list<net::MessageChannel> channels;
  for (const Node& node : plan.nodes) {
    if (node.is_spare || node.role == Role::kProxy || node.role == Role::kListener) continue;
    channels.emplace_back(
        loop, node.role == Role::kControl ? node.address : node.admin_address,
        net::ChannelOptions{.tls_context = admin.tls_context,
                            .peer_roles = {node.role},
                            .alpn = control::kRecordAlpn,
                            .connect_timeout = 2 * kTimeout,
                            .handshake_timeout = 2 * kTimeout},
        net::ChannelCallbacks{.on_open = [&](const net::CertificateInfo&) { has_answer = true; },
                              .on_message = [](ByteView) {},
                              .on_close = [&](const Error&) { has_answer = true; }});
  }
  if (loop.run_until([&] { return has_answer; }, kTimeout)) return {};
  return make_error("no etcd member, store or gateway answered within {} s", kTimeout / 1s);
}

Result<> add_running_nodes(Plan& plan, AdminConnection& admin) {
  const Result<std::vector<control::NodeRecord>> records = admin.control.read_nodes();
  if (!records) return records.error();
  for (const control::NodeRecord& record : *records) {
    const auto planned = std::ranges::find(plan.nodes, record.get_name(), &Node::name);
    if (planned == plan.nodes.end()) {
      plan.nodes.push_back(make_running_node(record, plan.get_cell_id()));
      continue;
    }
    planned->is_spare = false;
    if (!record.admin_address.ip.is_wildcard()) planned->admin_address = record.admin_address;
  }
  return {};
}

Result<Plan> find_running_node(const Plan& plan, const std::string& name) {
  const auto plans = run_in_cells(plan, [](Plan cell_plan) -> Result<Plan> {
    Result<AdminConnection> admin = open_admin_connection(cell_plan);
    Result<> added = admin ? check_cell_answers(cell_plan, *admin) : admin.error();
    if (added) added = add_running_nodes(cell_plan, *admin);
    if (!added) return added.error();
    return cell_plan;
  });
  for (const auto& [cell_id, cell_plan] : plans) {
    if (cell_plan && cell_plan->find_node(name)) return cell_plan;
  }
  const Result<> joined = join_cell_errors(plan, plans);
  return make_error("{}, or a running node{}", plan.find_node(name).error().message,
                    joined ? "" : "; cannot list those: " + joined.error().message);
}

}  // namespace sigedge::cluster

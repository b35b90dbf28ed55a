#include "cluster/running_nodes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "base/overloaded.h"
#include "cluster/cell_tasks.h"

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
    const Result<> added = admin ? add_running_nodes(cell_plan, *admin) : admin.error();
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

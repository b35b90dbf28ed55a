#include "cli/member_commands.h"

#include <nlohmann/json.hpp>

#include "cli/cluster_commands.h"
#include "cli/supervision.h"
#include "cli/table.h"
#include "cluster/operations/admin_connection.h"
#include "cluster/operations/etcd_members.h"
#include "cluster/operations/running_nodes.h"

namespace sigedge::cli {
namespace {

namespace fs = std::filesystem;
using cluster::Node;
using cluster::Plan;

Result<CellId> select_member_cell(const Plan& plan, const MembershipArguments& arguments) {
  const Result<const Node*> node = plan.find_node(arguments.target);
  if (arguments.cell_name.empty() && !node && plan.list_cell_ids().size() > 1)
    return Error{"--cell is missing, expected the cell of the new node"};
  if (!plan.has_cells() && arguments.cell_name.empty()) return CellId{};
  const CellId default_id = node ? (*node)->cell_id : plan.list_cell_ids().front();
  Result<CellId> cell_id = plan.find_cell(
      arguments.cell_name.empty() ? plan.get_cell(default_id).name : arguments.cell_name);
  if (!cell_id || !node || *cell_id == default_id) return cell_id;
  return make_error("cell is {}, expected {} for {}", arguments.cell_name,
                    plan.get_cell(default_id).name, arguments.target);
}

Result<> drain_planned_node(Plan& plan, const std::string& name,
                            const cluster::OperationOptions& options) {
  const Node node = **plan.find_node(name);
  if (node.role == cluster::Role::kControl) {
    if (Result<> lost = options.is_lost ? cluster::check_node_lost(node) : Result<>(); !lost)
      return lost;
    return cluster::remove_etcd_member(plan, name, options);
  }
  if (Result<> drained = cluster::drain_node(plan, node, options); !drained) return drained;
  const std::size_t activation_count = node.make_next_activation_count();
  Result<cluster::AdminConnection> admin =
      cluster::open_admin_connection(plan.select_cell(node.cell_id));
  const Result<> written =
      admin ? admin->control.write_deactivation(name, activation_count) : admin.error();
  if (!written) {
    fmt::print(stderr, "Warning: export the files of host {} before its next start: {}\n",
               node.host_name, written.error().message);
  }
  return cluster::deactivate_node(plan, name, activation_count);
}

Result<> drain_unplanned_node(const Plan& plan, const std::string& name,
                              const cluster::OperationOptions& options) {
  const Result<Plan> cell_plan = cluster::find_running_node(plan, name);
  if (!cell_plan) return cell_plan.error();
  const Node& node = **cell_plan->find_node(name);
  // The partition map's stores must stay those of the plan.
  if (node.role == cluster::Role::kStore) return plan.find_node(name).error();
  return cluster::drain_node(*cell_plan, node, options);
}

}  // namespace

cluster::OperationOptions make_operation_options(const MembershipArguments& arguments) {
  return {.timeout = arguments.timeout,
          .report_progress = [](const std::string& line) { fmt::print("{}\n", line); },
          .is_lost = arguments.is_lost,
          .is_stopped = arguments.is_stopped};
}

void report_differing_key(const std::string& key) {
  fmt::print(stderr, "Warning: {} differs among the role's nodes, and was not copied.\n", key);
}

Result<> add_member(Plan& plan, const MembershipArguments& arguments) {
  const Result<CellId> cell_id = select_member_cell(plan, arguments);
  if (!cell_id) return cell_id.error();
  std::optional<cluster::Host> host;
  if (!arguments.host.empty()) {
    const Result<cluster::Host> resolved =
        cluster::resolve_host(arguments.host, plan.options.hosts);
    if (!resolved) return resolved.error();
    host = *resolved;
    host->zone_index = arguments.zone_index;
    host->cell_id = *cell_id;
  }
  const Result<cluster::ActivatedNode> activated = cluster::activate_node(
      plan, arguments.target, *cell_id, host, report_differing_key,
      [&](const Node& node) { return cluster::check_node_name_unused(plan, node); });
  if (!activated) return activated.error();
  const Node& node = activated->node;
  print_nodes(plan, {&node});
  const cluster::OperationOptions options = make_operation_options(arguments);
  // In a host's export, which has no administrator's key, the command only starts the node.
  if (node.role == cluster::Role::kControl && node.is_joining &&
      fs::exists(plan.get_credential_path("admin.key"))) {
    if (Result<> added = cluster::announce_etcd_members(plan.select_cell(node.cell_id), options);
        !added)
      return added;
  }
  notify_supervisor(plan.directory);
  if (!arguments.wait_until_ready) return {};
  const Result<> joined = cluster::join_node(plan, node, options);
  return joined && node.is_joining ? cluster::finish_join(plan, node.name) : joined;
}

Result<> drain_member(Plan& plan, const MembershipArguments& arguments) {
  cluster::OperationOptions options = make_operation_options(arguments);
  std::vector<std::string> steps;
  if (arguments.use_json)
    options.report_progress = [&](const std::string& line) { steps.push_back(line); };
  Result<> result = plan.find_node(arguments.target)
                        ? drain_planned_node(plan, arguments.target, options)
                        : drain_unplanned_node(plan, arguments.target, options);
  if (result && plan.has_cells()) notify_supervisor(plan.directory);
  if (arguments.use_json) {
    nlohmann::json document = {
        {"name", arguments.target}, {"drained", static_cast<bool>(result)}, {"steps", steps}};
    if (!result) document["error"] = result.error().message;
    print_json(document);
  }
  return result;
}

}  // namespace sigedge::cli

#include "cli/cell_commands.h"

#include <fmt/format.h>

#include "cli/supervision.h"
#include "cli/table.h"
#include "cluster/operations/cell_changes.h"
#include "cluster/plan/cell_files.h"

namespace sigedge::cli {
namespace {

Result<std::optional<CellId>> find_partner(const cluster::Plan& plan, const std::string& name) {
  if (name.empty() || name == cluster::kNoPartnerName) return std::optional<CellId>();
  const Result<CellId> id = plan.find_cell(name);
  if (!id) return make_error("--partner: {}", id.error().message);
  return std::optional(*id);
}

// Prints the cells, and has a local `cluster up` reload its nodes.
void announce_cell_map(const cluster::Plan& plan) {
  Table table = {{"CELL", "ID", "REGION", "WEIGHT", "PARTNER"}};
  for (const CellId id : plan.list_cell_ids()) {
    const cluster::CellOptions& cell = plan.get_cell(id);
    table.push_back({cell.name, fmt::to_string(static_cast<int>(id)), cell.region,
                     cell.is_joining ? "joining" : fmt::to_string(cell.weight),
                     cell.partner ? plan.get_cell(*cell.partner).name : "-"});
  }
  print_table(table);
  notify_supervisor(plan.directory);
  if (!plan.options.hosts.empty())
    fmt::print("\nExport and copy every host's files, and reload every node.\n");
}

Result<CellId> plan_requested_cell(cluster::Plan& plan, const CellArguments& arguments,
                                   const PlanArguments& plan_arguments) {
  if (arguments.region.empty()) return Error{"--region is missing, expected the new cell's region"};
  const auto partner = find_partner(plan, arguments.partner_name);
  if (!partner) return partner.error();
  const Result<std::vector<cluster::Host>> hosts = resolve_hosts(plan_arguments);
  if (!hosts) return hosts.error();
  Result<std::vector<std::string>> cores = std::vector<std::string>();
  if (!plan_arguments.core_address.empty())
    cores = parse_core_addresses(plan_arguments.core_address);
  if (!cores) return cores.error();
  return cluster::plan_new_cell(plan,
                                {.cell = {.name = arguments.name,
                                          .region = arguments.region,
                                          .weight = arguments.weight.value_or(Cell().weight),
                                          .partner = *partner,
                                          .core_addresses = *cores},
                                 .hosts = *hosts,
                                 .node_counts = arguments.node_counts},
                                report_differing_key);
}

// A repeated `cell add` only waits for the cell.
Result<> check_repeated_arguments(const cluster::Plan& plan, const cluster::CellOptions& cell,
                                  const CellArguments& arguments) {
  const auto partner = find_partner(plan, arguments.partner_name);
  if (!partner) return partner.error();
  if ((arguments.region.empty() || arguments.region == cell.region) &&
      arguments.weight.value_or(cell.weight) == cell.weight &&
      (arguments.partner_name.empty() || *partner == cell.partner)) {
    return {};
  }
  return make_error(
      "{} is already planned with another region, weight or partner; run `sigedge cell set` or "
      "`sigedge cell remove`",
      cell.name);
}

}  // namespace

Result<> initialize_cells(cluster::Plan& plan, const CellArguments& arguments) {
  if (Result<> result = cluster::convert_to_cell(plan, arguments.name, arguments.region); !result)
    return result;
  fmt::print(
      "The cluster is the cell {}. Export every host's files, and restart the nodes and the etcd "
      "members one at a time.\n",
      arguments.name);
  return {};
}

Result<> add_cell(cluster::Plan& plan, const CellArguments& arguments,
                  const PlanArguments& plan_arguments, const MembershipArguments& membership) {
  Result<CellId> cell_id = plan.find_cell(arguments.name);
  if (cell_id && !plan.get_cell(*cell_id).is_joining)
    return make_error("cell is {}, expected a new name; `sigedge cell set` changes a cell",
                      arguments.name);
  if (cell_id) {
    if (Result<> checked = check_repeated_arguments(plan, plan.get_cell(*cell_id), arguments);
        !checked)
      return checked;
  } else {
    cell_id = plan_requested_cell(plan, arguments, plan_arguments);
    if (!cell_id) return cell_id.error();
    const cluster::Plan cell_plan = plan.select_cell(*cell_id);
    print_nodes(plan, *cell_plan.find_host_nodes({}));
  }
  notify_supervisor(plan.directory);
  if (!membership.wait_until_ready) return {};
  Result<> joined = cluster::join_cell(plan, *cell_id, make_operation_options(membership));
  if (joined) announce_cell_map(plan);
  return joined;
}

Result<> change_cell(cluster::Plan& plan, const CellArguments& arguments) {
  const Result<CellId> cell_id = plan.find_cell(arguments.name);
  if (!cell_id) return cell_id.error();
  const auto partner = find_partner(plan, arguments.partner_name);
  if (!partner) return partner.error();
  Result<> result;
  if (!arguments.partner_name.empty()) result = cluster::set_cell_partner(plan, *cell_id, *partner);
  if (result && arguments.weight)
    result = cluster::set_cell_weight(plan, *cell_id, *arguments.weight);
  if (result) announce_cell_map(plan);
  return result;
}

Result<> drain_cell(cluster::Plan& plan, const CellArguments& arguments,
                    const MembershipArguments& membership) {
  Result<> result = change_cell(plan, {.name = arguments.name, .weight = 0});
  if (!result || !membership.wait_until_ready) return result;
  result = cluster::wait_for_empty_cell(plan, *plan.find_cell(arguments.name),
                                        make_operation_options(membership));
  if (result) fmt::print("{} has drained\n", arguments.name);
  return result;
}

Result<> remove_cell(cluster::Plan& plan, const CellArguments& arguments,
                     const MembershipArguments& membership) {
  const Result<CellId> cell_id = plan.find_cell(arguments.name);
  if (!cell_id) return cell_id.error();
  Result<> result = cluster::remove_cell(plan, *cell_id, membership.is_lost);
  if (!result) return result;
  announce_cell_map(plan);
  fmt::print(
      "Stop its nodes, erase their disks, and remove its addresses from DNS and from the SIP "
      "core.\n");
  return {};
}

}  // namespace sigedge::cli

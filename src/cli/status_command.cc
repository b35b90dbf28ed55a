#include "cli/status_command.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/cluster_commands.h"
#include "cli/table.h"
#include "cluster/operations/cell_tasks.h"
#include "cluster/operations/cluster_status.h"
#include "cluster/plan/cell_files.h"
#include "service/cell_map_file.h"

namespace sigedge::cli {
namespace {

using cluster::ClusterStatus;
using cluster::NodeStatus;

struct CellStatus {
  std::unique_ptr<const cluster::Plan> plan;  // `status` points into it.
  ClusterStatus status;
};

using CellStatuses = std::map<CellId, CellStatus>;

ClusterStatus merge_statuses(const cluster::Plan& plan, const CellStatuses& cells) {
  ClusterStatus total;
  for (const auto& [id, cell] : cells) {
    const ClusterStatus& status = cell.status;
    total.nodes.insert(total.nodes.end(), status.nodes.begin(), status.nodes.end());
    total.remaining_move_count += status.remaining_move_count;
    total.zone_dependent_partition_count += status.zone_dependent_partition_count;
    for (const std::string& text : status.problems)
      total.problems.push_back(plan.label_text(id, text));
    for (const std::string& text : status.warnings)
      total.warnings.push_back(plan.label_text(id, text));
  }
  return total;
}

std::size_t count_ready_nodes(const ClusterStatus& status) {
  return std::ranges::count_if(
      status.nodes, [](const NodeStatus& entry) { return static_cast<bool>(entry.readiness); });
}

nlohmann::json describe_cell(const cluster::Plan& plan, CellId id, const ClusterStatus& status) {
  const cluster::CellOptions& cell = plan.get_cell(id);
  nlohmann::json object = {{"name", cell.name},
                           {"id", id},
                           {"region", cell.region},
                           {"weight", cell.weight},
                           {"partner", nullptr},
                           {"copy_lag_s", nullptr},
                           {"healthy", status.problems.empty()},
                           {"nodes", status.nodes.size()},
                           {"ready_nodes", count_ready_nodes(status)}};
  if (cell.partner) object["partner"] = plan.get_cell(*cell.partner).name;
  if (status.copy_lag_s) object["copy_lag_s"] = *status.copy_lag_s;
  return object;
}

void print_status_json(const cluster::Plan& plan, const CellStatuses& cells,
                       const ClusterStatus& status) {
  nlohmann::json nodes = nlohmann::json::array();
  for (const NodeStatus& entry : status.nodes) {
    nlohmann::json& object = nodes.emplace_back(entry.attributes);
    object.update(entry.counts);
    object["name"] = entry.node->name;
    object["role"] = std::string(to_string(entry.node->role));
    object["zone"] = entry.node->get_zone_name();
    object["address"] = to_string(entry.node->address);
    object["ready"] = static_cast<bool>(entry.readiness);
    if (!entry.readiness) object["error"] = entry.readiness.error().message;
    if (plan.has_cells()) object["cell"] = plan.get_cell(entry.node->cell_id).name;
  }
  nlohmann::json document = {{"healthy", status.problems.empty()},
                             {"problems", status.problems},
                             {"warnings", status.warnings},
                             {"remaining_partition_moves", status.remaining_move_count},
                             {"zone_dependent_partitions", status.zone_dependent_partition_count},
                             {"nodes", nodes}};
  for (const auto& [id, cell] : cells) {
    if (plan.has_cells()) document["cells"].push_back(describe_cell(plan, id, cell.status));
  }
  print_json(document);
}

void print_cell_table(const cluster::Plan& plan, const CellStatuses& cells) {
  Table table = {{"CELL", "REGION", "WEIGHT", "PARTNER", "COPY_LAG", "READY", "STATE"}};
  for (const auto& [id, entry] : cells) {
    const cluster::CellOptions& cell = plan.get_cell(id);
    const ClusterStatus& status = entry.status;
    table.push_back({cell.name, cell.region, fmt::to_string(cell.weight),
                     cell.partner ? plan.get_cell(*cell.partner).name : "-",
                     status.copy_lag_s ? fmt::format("{:.1f}s", *status.copy_lag_s) : "-",
                     fmt::format("{}/{}", count_ready_nodes(status), status.nodes.size()),
                     status.problems.empty() ? "healthy" : "degraded"});
  }
  fmt::print("\n");
  print_table(table);
}

void print_status_table(const cluster::Plan& plan, const CellStatuses& cells,
                        const ClusterStatus& status) {
  Table table = {{"NAME", "ZONE", "ADDRESS", "STATE"}};
  if (plan.has_cells()) table.back().insert(table.back().begin(), "CELL");
  for (const NodeStatus& entry : status.nodes) {
    std::string state = entry.readiness ? "ready" : "not ready: " + entry.readiness.error().message;
    if (entry.readiness) {
      for (const auto& [key, count] : entry.counts) state += fmt::format("  {}={}", key, count);
      for (const auto& [key, text] : entry.attributes) state += fmt::format("  {}={}", key, text);
    }
    table.push_back(
        {entry.node->name, entry.node->get_zone_name(), to_string(entry.node->address), state});
    if (plan.has_cells())
      table.back().insert(table.back().begin(), plan.get_cell(entry.node->cell_id).name);
  }
  print_table(table);
  if (plan.has_cells()) print_cell_table(plan, cells);
  if (status.remaining_move_count > 0) {
    fmt::print("\nPartition moves remaining: {}\n", status.remaining_move_count);
  }
  if (!status.warnings.empty()) {
    fmt::print("\nWarning: {}.\n", fmt::join(status.warnings, ".\nWarning: "));
  }
  if (status.problems.empty()) {
    fmt::print("\nThe cluster is healthy{}.\n", status.warnings.empty() ? "" : ", with warnings");
  }
}

}  // namespace

Result<> print_status(const cluster::Plan& plan, const std::string& cell_name, bool use_json) {
  const Result<cluster::Plan> selected = select_named_cell(plan, cell_name);
  if (!selected) return selected.error();
  std::optional<std::uint32_t> digest;
  if (plan.has_cells()) {
    const Result<CellMap> map = cluster::make_cell_map(plan);
    if (!map) return map.error();
    digest = service::compute_cell_map_digest(*map);
  }
  const CellStatuses cells = cluster::run_in_cells(*selected, [&](cluster::Plan cell_plan) {
    CellStatus cell{std::make_unique<const cluster::Plan>(std::move(cell_plan))};
    cell.status = cluster::query_cluster(*cell.plan, digest);
    return cell;
  });
  const ClusterStatus status = merge_statuses(plan, cells);
  if (use_json) {
    print_status_json(plan, cells, status);
  } else {
    print_status_table(plan, cells, status);
  }
  if (status.problems.empty()) return {};
  return make_error("cluster is degraded: {}", fmt::join(status.problems, "; "));
}

}  // namespace sigedge::cli

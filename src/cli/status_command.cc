#include "cli/status_command.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/table.h"
#include "cluster/cluster_status.h"

namespace sigedge::cli {
namespace {

using cluster::ClusterStatus;
using cluster::NodeStatus;

void print_status_json(const ClusterStatus& status) {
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
  }
  const nlohmann::json document = {
      {"healthy", status.problems.empty()},
      {"problems", status.problems},
      {"warnings", status.warnings},
      {"remaining_partition_moves", status.remaining_move_count},
      {"zone_dependent_partitions", status.zone_dependent_partition_count},
      {"nodes", nodes}};
  fmt::print("{}\n", document.dump(2, ' ', false, nlohmann::json::error_handler_t::replace));
}

void print_status_table(const ClusterStatus& status) {
  Table table = {{"NAME", "ZONE", "ADDRESS", "STATE"}};
  for (const NodeStatus& entry : status.nodes) {
    std::string state = entry.readiness ? "ready" : "not ready: " + entry.readiness.error().message;
    if (entry.readiness) {
      for (const auto& [key, count] : entry.counts) state += fmt::format("  {}={}", key, count);
      for (const auto& [key, text] : entry.attributes) state += fmt::format("  {}={}", key, text);
    }
    table.push_back(
        {entry.node->name, entry.node->get_zone_name(), to_string(entry.node->address), state});
  }
  print_table(table);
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

Result<> print_status(const cluster::Plan& plan, bool use_json) {
  const ClusterStatus status = cluster::query_cluster(plan);
  if (use_json) {
    print_status_json(status);
  } else {
    print_status_table(status);
  }
  if (status.problems.empty()) return {};
  return make_error("cluster is degraded: {}", fmt::join(status.problems, "; "));
}

}  // namespace sigedge::cli

// sigedge cluster.
#pragma once

#include "cluster/operations/supervisor.h"

namespace sigedge::cli {

struct PlanArguments {
  cluster::PlanOptions options;
  std::string core_address;
  std::vector<std::string> hosts;
  std::string hosts_path;
  std::string regions;  // A count or a list of names. Empty means a cluster without cells.
  std::size_t cells_per_region = 1;
  std::vector<std::string> cell_cores;  // Each is CELL=HOST:PORT,...
};

Result<std::vector<cluster::Host>> resolve_hosts(const PlanArguments& arguments);
Result<std::vector<std::string>> parse_core_addresses(const std::string& text);
void print_nodes(const cluster::Plan& plan, const std::vector<const cluster::Node*>& nodes);
// An empty `cell_name` selects all cells.
Result<cluster::Plan> select_named_cell(const cluster::Plan& plan, const std::string& cell_name);

Result<> plan_cluster(const std::string& directory, const PlanArguments& arguments);
// Plans a cluster on this machine's loopback interface, and runs it.
Result<> run_local_cluster(const std::string& directory, const PlanArguments& arguments,
                           const cluster::SupervisorOptions& options);
// Returns on SIGINT or SIGTERM, or when its terminal hangs up.
Result<> run_planned_cluster(cluster::Plan plan, const cluster::SupervisorOptions& options);
// Replaces this process with the node's.
Result<> execute_node(const cluster::Plan& plan, const std::string& name,
                      const cluster::SupervisorOptions& options);

// Also marks the nodes as excluded that a plan from a backup does not yet exclude.
Result<> initialize_planned_cluster(cluster::Plan& plan, const std::string& cell_name,
                                    bool is_map_lost, bool assumes_current);
Result<> upgrade_cluster(cluster::Plan& plan);

}  // namespace sigedge::cli

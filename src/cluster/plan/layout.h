// Assigns nodes to hosts and ports.
#pragma once

#include "cluster/plan/plan.h"

namespace sigedge::cluster {

Result<> validate_hosts(const PlanOptions& options);

// Returns the zone of a host of `plan`, which is 0 for the only host of a local cluster.
std::size_t get_host_zone(const Plan& plan, std::string_view host_name);

// Appends the next node of `role` to `plan.nodes`.
Result<> append_node(Plan& plan, Role role, CellId cell_id, bool is_spare,
                     const Host* required_host = nullptr);
// Appends the nodes of a new cell, with the counts of `options`.
Result<> append_cell_nodes(Plan& plan, CellId cell_id, const PlanOptions& options);
// Adds each cell's core nodes to `plan.options.core_addresses`.
void merge_core_pools(Plan& plan);
// Gives a port to each gateway of a plan with cells that has no `cell_address`.
Result<> assign_cell_addresses(Plan& plan);

}  // namespace sigedge::cluster

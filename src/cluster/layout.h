// Assigns nodes to hosts and ports.
#pragma once

#include "cluster/plan.h"

namespace sigedge::cluster {

// Returns the zone of a host of `plan`, which is 0 for the only host of a local cluster.
std::size_t get_host_zone(const Plan& plan, std::string_view host_name);

// Appends the next node of `role` to `plan.nodes`.
Result<> append_node(Plan& plan, Role role, bool is_spare, const Host* required_host = nullptr);

}  // namespace sigedge::cluster

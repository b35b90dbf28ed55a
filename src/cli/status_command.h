#pragma once

#include "cluster/plan/plan.h"

namespace sigedge::cli {

// Prints the state of every node. Returns an error if the cluster is degraded.
Result<> print_status(const cluster::Plan& plan, const std::string& cell_name, bool use_json);

}  // namespace sigedge::cli

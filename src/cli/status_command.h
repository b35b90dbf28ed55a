#pragma once

#include "cluster/plan.h"

namespace sigedge::cli {

// Prints the state of every node. Returns an error if the cluster is degraded.
Result<> print_status(const cluster::Plan& plan, bool use_json);

}  // namespace sigedge::cli

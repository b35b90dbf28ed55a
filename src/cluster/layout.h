// Assigns nodes to hosts and ports.
#pragma once

#include "cluster/plan.h"

namespace sigedge::cluster {

// Appends the next node of `role` to `plan.nodes`.
Result<> append_node(Plan& plan, Role role, bool is_spare, const Host* required_host = nullptr);

}  // namespace sigedge::cluster

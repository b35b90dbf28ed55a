// sigedge flow.
#pragma once

#include "cluster/plan.h"

namespace sigedge::cli {

Result<> show_flows(const cluster::Plan& plan, const std::string& identity);
Result<> revoke_identity(const cluster::Plan& plan, const std::string& identity);
Result<> restore_identity(const cluster::Plan& plan, const std::string& identity);

}  // namespace sigedge::cli

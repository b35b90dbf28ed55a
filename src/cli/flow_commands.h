// sigedge flow show.
#pragma once

#include "cluster/plan.h"

namespace sigedge::cli {

Result<> show_flows(const cluster::Plan& plan, const std::string& identity);

}  // namespace sigedge::cli

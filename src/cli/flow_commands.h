// sigedge flow records.
#pragma once

#include "cluster/plan.h"

namespace sigedge::cli {

Result<> list_flow_records(const cluster::Plan& plan, const std::string& identity);

}  // namespace sigedge::cli

// sigedge flow show.
#pragma once

#include "cluster/plan/plan.h"

namespace sigedge::cli {

// Prints what proxies and gateways know about `identity`. Fails if one does not answer.
Result<> diagnose_phone(const cluster::Plan& plan, const std::string& identity, bool use_json);

}  // namespace sigedge::cli

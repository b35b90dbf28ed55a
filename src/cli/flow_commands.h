// sigedge flow records.
#pragma once

#include "cluster/operations/admin_connection.h"

namespace sigedge::cli {

Result<> list_flow_records(const cluster::Plan& plan, const std::string& identity);
// Fails if a revoked flow of `aliases` is dated `now` or later, as after a correction of the
// cluster time.
Result<> check_flows_precede(const cluster::Plan& plan, cluster::AdminConnection& admin,
                             const std::set<std::string>& aliases, ClusterTime now);

}  // namespace sigedge::cli

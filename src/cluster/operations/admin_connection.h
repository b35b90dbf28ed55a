// Access to a running cluster's control plane with a plan's credentials. The functions block, and
// are thread-safe.
#pragma once

#include "cluster/plan/plan.h"
#include "control/control_admin.h"

namespace sigedge::cluster {

struct AdminConnection {
  std::shared_ptr<const net::TlsContext> tls_context;
  control::ControlAdmin control;
};

// `plan` must have the nodes of only one cell. `credential_name` selects a certificate in the
// plan's credentials/.
Result<AdminConnection> open_admin_connection(const Plan& plan,
                                              const std::string& credential_name = "admin");

// Asks the stores. It can differ from every wall clock.
Result<ClusterTime> read_cluster_time(AdminConnection& admin, Duration timeout = 10s);

StoreNode make_store_node(const Node& node);
std::vector<StoreNode> list_active_stores(const Plan& plan);

}  // namespace sigedge::cluster

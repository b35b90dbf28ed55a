#pragma once

#include "cluster/admin_connection.h"

namespace sigedge::cluster {

// Makes every node reject the certificates of the node `name` for ever, and marks it in the plan.
// If the plan has the node authority's key, it also lists the certificate in the file that etcd
// checks.
Result<> exclude_node(Plan& plan, control::ControlAdmin& control, const std::string& name);

}  // namespace sigedge::cluster

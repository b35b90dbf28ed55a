// Changes the members of a running etcd cluster. The functions block.
#pragma once

#include "cluster/operations/operations.h"

namespace sigedge::cluster {

// Makes etcd accept the joining members of `plan`, and lists them in the files in config/.
Result<> announce_etcd_members(const Plan& plan, const OperationOptions& options);
// Removes the member `name` from etcd and from the files in config/, and makes it a spare.
Result<> remove_etcd_member(Plan& plan, const std::string& name, const OperationOptions& options);

}  // namespace sigedge::cluster

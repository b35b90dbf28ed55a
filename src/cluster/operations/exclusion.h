#pragma once

#include "cluster/operations/admin_connection.h"

namespace sigedge::cluster {

// Adds the node certificates in the existing files of `certificate_paths` to the authority's list,
// `authority_prefix`.issued, unless list_node_serials() covers them. Releases up to 0.4.0 and other
// programs choose random serial numbers.
Result<> record_issued_certificates(const std::filesystem::path& authority_prefix,
                                    const std::vector<std::filesystem::path>& certificate_paths);

// Marks the node `name` as excluded in the plan. If the plan has the node authority's key, it also
// lists every certificate of the node in the file that etcd checks. It contacts no node.
// `name` can also be the pattern of a shared certificate.
Result<> exclude_planned_node(Plan& plan, const std::string& name);

// As exclude_planned_node(), but writes no list. That of a plan from a backup could lack later
// certificates, and an export would replace the etcd hosts' complete one with it.
Result<> adopt_exclusion(Plan& plan, const std::string& name);

// Returns the nodes that the plan or its copy of the administrator's records excludes. After the
// restoration of a backup, the latter can have more.
Result<std::set<std::string>> read_excluded_names(const Plan& plan);
// Returns the nodes that the plan excludes, but its copy of the records does not.
std::vector<std::string> list_unsigned_exclusions(const Plan& plan);

// Declares each excluded store of the partition map lost, as long as 3 active stores remain. Moves
// would otherwise wait for it for ever.
Result<> remove_excluded_stores(const Plan& plan, control::ControlAdmin& control);

}  // namespace sigedge::cluster

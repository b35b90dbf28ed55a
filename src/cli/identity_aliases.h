#pragma once

#include <map>
#include <set>
#include <string>

#include "cluster/operations/admin_connection.h"
#include "protocol/records/revocations.h"

namespace sigedge::cli {

// Gateways assert a common name with their `sip.identity_domain`, which proxies do not know.
Result<std::set<std::string>> read_identity_domains(const cluster::Plan& plan);

// Returns every certificate identity that the argument `text` can stand for, in one spelling each.
// Text without a scheme can be a common name or any kind of URI.
Result<std::set<std::string>> list_identity_aliases(const std::set<std::string>& domains,
                                                    const std::string& text);
Result<std::set<std::string>> list_identity_aliases(const cluster::Plan& plan,
                                                    const std::string& text);

// Reads the revocations, and returns a sentence's predicate, such as "is not revoked".
std::string describe_revocation(cluster::AdminConnection& admin,
                                const std::set<std::string>& aliases);
// `plan` has one cell.
std::string describe_revocation(const cluster::Plan& plan, const std::set<std::string>& aliases);
// Returns one predicate for all cells, which names them if they differ.
std::string join_revocation_states(const cluster::Plan& plan,
                                   const std::map<CellId, std::string>& states);

}  // namespace sigedge::cli

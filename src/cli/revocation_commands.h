// sigedge flow revoke, sigedge flow restore and sigedge exclude.
#pragma once

#include <set>

#include "cluster/confirmation.h"

namespace sigedge::cli {

struct RevocationArguments {
  std::string target;                 // A phone's identity, or a node's name.
  std::optional<std::string> serial;  // Selects one certificate of the identity.
  Duration timeout = cluster::kDefaultConfirmationTimeout;
};

// Gateways assert a certificate's bare name with their `sip.identity_domain`, which proxies do not
// know. Returns `identity`, and the bare name or the URI that the core cannot tell from it.
Result<std::set<std::string>> list_identity_aliases(const cluster::Plan& plan,
                                                    const std::string& identity);

Result<> revoke_phone(const cluster::Plan& plan, const RevocationArguments& arguments);
Result<> restore_phone(const cluster::Plan& plan, const RevocationArguments& arguments);
Result<> exclude_member(cluster::Plan& plan, const RevocationArguments& arguments);

}  // namespace sigedge::cli

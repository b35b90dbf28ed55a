// sigedge flow revoke, sigedge flow restore and sigedge exclude.
#pragma once

#include "cluster/confirmation.h"

namespace sigedge::cli {

struct RevocationArguments {
  std::string target;  // A phone's identity, or a node's name.
  Duration timeout = cluster::kDefaultConfirmationTimeout;
};

Result<> revoke_phone(const cluster::Plan& plan, const RevocationArguments& arguments);
Result<> restore_phone(const cluster::Plan& plan, const RevocationArguments& arguments);
Result<> exclude_member(cluster::Plan& plan, const RevocationArguments& arguments);

}  // namespace sigedge::cli

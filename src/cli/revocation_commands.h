// sigedge flow revoke, sigedge flow restore and sigedge exclude.
#pragma once

#include "cluster/operations/confirmation.h"

namespace sigedge::cli {

struct RevocationArguments {
  std::string target;                 // A phone's identity, or a node's name.
  std::optional<std::string> serial;  // Selects one certificate of the identity.
  std::optional<std::string> expiry;  // Of that certificate.
  std::optional<std::string> file;    // Lists many targets, in place of the above.
  cluster::ConfirmationOptions confirmation;
};

Result<> revoke_phone(const cluster::Plan& plan, const RevocationArguments& arguments);
Result<> restore_phone(const cluster::Plan& plan, const RevocationArguments& arguments);
Result<> exclude_member(cluster::Plan& plan, const RevocationArguments& arguments);

}  // namespace sigedge::cli

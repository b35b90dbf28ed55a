#pragma once

#include "cluster/admin_connection.h"

namespace sigedge::cluster {

// Longer than the default lease, so that a node that has just crashed counts as stopped.
inline constexpr Duration kDefaultConfirmationTimeout = 15s;

// Waits until every planned or registered node of `roles` has applied and saved the administrator's
// records, or is stopped: it has no registration, and its host refuses the connection. Returns the
// names of the stopped nodes. The error names the others.
Result<std::vector<std::string>> wait_for_confirmation(const Plan& plan,
                                                       control::ControlAdmin& control,
                                                       const std::vector<Role>& roles,
                                                       Duration timeout);

}  // namespace sigedge::cluster

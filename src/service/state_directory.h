// Keeps a node off the saved map, members and key fingerprints of another cluster.
#pragma once

#include "service/node_config.h"

namespace sigedge::service {

// Fails if `state_directory` is labelled with another `admin_public_key`.
Result<> check_state_directory(const NodeConfig& config);
// Creates and labels it. A failure is only logged, because a node can serve without the directory.
void create_state_directory(const NodeConfig& config);

}  // namespace sigedge::service

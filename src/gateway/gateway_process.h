#pragma once

#include "gateway/config.h"

namespace sigedge::gateway {

// Runs a gateway until it has drained.
Result<> run_gateway(const GatewayConfig& config);

}  // namespace sigedge::gateway

#pragma once

#include "base/result.h"
#include "proxy/config.h"

namespace sigedge::proxy {

// Runs a proxy until it has drained.
Result<> run_proxy(const ProxyConfig& config);

}  // namespace sigedge::proxy

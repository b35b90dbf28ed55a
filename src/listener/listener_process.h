#pragma once

#include "listener/config.h"

namespace sigedge::listener {

// Runs a listener until it has drained.
Result<> run_listener(const ListenerConfig& config);

}  // namespace sigedge::listener
